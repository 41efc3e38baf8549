# A true stamp across a truncation doubled or dropped records (the drop is open)

**Found by:** An independent test of the core.

**How it showed:** With the connector down, Kafka lost offsets 10 to 19. A job read the 5 records that took their place, and published. The connector then went back and saved them again: 10 for 5. Or the job had read the lost records, the connector had not, and 10 saved records vanished.

**Cause:** A stamp is judged against the reused ranges that are known at its commit, and has no leader epochs.

**Fix:** A rewind below a published stamp marks the source as adrift, in the same entry. The connector exits and asks which records the job read. The drop has no fix: neither the stamp nor the log shows that those offsets ever named other records. The epoch of the mark changes in every clean election too.

**Tried and dropped:** Refusing offsets while the feed is unproved was weighed. It refuses every right build while a connector is down or behind, and misses `--until-end`.

**Test:** `KafkaNightsTest.aLossBelowAPublishedStamp…`. The drop: `UnreadRecordsTest.aStampFromALostTail…`, expected to fail.

**Cost:** After such a loss, the partition waits for an operator.
