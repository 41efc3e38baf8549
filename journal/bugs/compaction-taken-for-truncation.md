# Compaction and a move are taken for truncation

**Found by:** An independent test of the Kafka connector.

**How it showed:** Compaction emptied the last saved epoch, the partition moved, and the connector took saved records for lost.

**Cause:** The new broker names an older epoch that ends past the saved offset. `Epochs.lastInCommon` takes that for truncation.

**Still open:** No fix was tried. An unclean election can give the same answer, so a fix needs more
evidence than that.

**Test:** `EpochsTest.anOlderEpochThatEndsPast…`, an expected failure.
