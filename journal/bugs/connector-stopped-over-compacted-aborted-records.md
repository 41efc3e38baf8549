# The connector stops over aborted records that Kafka has compacted

**Found by:** An independent test of clients and connectors.

**How it shows:** A transaction is aborted while the connector is down, and compaction removes its record. The connector says that Kafka dropped an unsaved record, and exits.

**Cause:** `Gaps` calls every missing offset a loss.

**Fix:** In part. If compaction leaves an emptied batch that Kafka lists as aborted, all its offsets are passed over.

I expected that to mend the script, and it did not. The real broker's log had no trace of the batch, only the marker, with the producer's epoch raised by one. The marker does not say how many records its transaction had, or where.
A transaction that was aborted before its record was stored leaves the same marker, and the missing offset then held another producer's record, which compaction dropped. One run must go on, and the other must stop.
So the connector stops for both, and loses nothing. `min.compaction.lag.ms` above the longest outage avoids it.

**Test:** `GapsTest.aBatchThatCompactionHasEmptiedIsALossUnlessItWasAborted`. `connector-stops-over-compacted-aborted-records.py` is expected to fail.
