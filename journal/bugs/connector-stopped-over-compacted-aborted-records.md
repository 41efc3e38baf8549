# The connector stopped over aborted records that Kafka had compacted

**Found by:** An independent test of clients and connectors.

**How it showed:** A transaction was aborted while the connector was down, and compaction removed its record. The connector said that Kafka had dropped an unsaved record, and exited.

**Cause:** `Gaps` called every missing offset a loss, even inside an emptied batch that Kafka lists as aborted.

**Fix:** All offsets of such a batch are passed over. Compaction keeps only a producer's last batch, so the connector still stops over earlier ones of an aborted transaction, and once the marker has gone. Those offsets may as well have held other producers' records.

**Test:** `GapsTest.aBatchThatCompactionHasEmptiedIsALossUnlessItWasAborted`.
