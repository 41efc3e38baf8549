# `--start-at latest` skipped an open transaction

**Found by:** An independent test of the clients and connectors.

**How it showed:** None of the 100 records that were committed after the placing was saved.

**Cause:** It placed the source at the high watermark. No table can hold records that are not committed.

**Fix:** It places the source at the last stable offset, as Kafka's own consumers of committed records do.

**Tried and dropped:** Refusing while a transaction is open. Flink and Kafka Streams always have one.

**Test:** `KafkaGapsTest.neitherALoadNorAPlacing…`. It failed without the fix. The script that showed the bug holds now.

**Cost:** None.
