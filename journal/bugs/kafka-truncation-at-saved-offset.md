# An older leader's log that ended at the saved offset went unnoticed

**Found by:** The author of the connector, who recorded it as not covered.

**How it showed:** After two unclean elections, Kafka had other records under the last 50 saved offsets. The connector went on after them.

**Cause:** It left the comparison of epochs to the consumer, which reports a truncation only if the older epoch ends below its position.

**Fix:** The connector asks the leader where its last epoch ends, whenever it locates a partition, and locates it again at each change of
leader. Records of a later epoch than the one it checked are read again after another check.

**Test:** `KafkaNightsTest.anOlderLeadersLog…`. It failed without the fix.

**Cost:** One more request at each change of leader.
