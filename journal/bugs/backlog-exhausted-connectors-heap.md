# A backlog of compressed records exhausted the connector's heap

**Found by:** An independent test of the connector.

**How it showed:** With a heap of 512 MB and 5,000 zstd records of 250 KB, it died of `OutOfMemoryError` at every start.

**Cause:** A poll took up to 5,000 records, and Kafka's limits in bytes count them compressed.

**Fix:** `BoundedConsumer` ends a poll after 4 MiB of unpacked keys or values: its deserializer refuses the next record, which Kafka keeps for the next poll.
The search before a first start uses it too. Kafka logs each refusal as an error, so that logger is off.

**Tried and dropped:** A lower `max.poll.records`, on paper only. With records of up to 16 MiB it would have to be about 10.

**Test:** `KafkaSetupsTest.aBacklogThatUnpacksToMoreThanTheHeapIsSavedOnceAndInOrder`, which fails without the fix. The script holds.

**Cost:** It rests on the consumer retrying a record whose deserializer threw, which that test pins.
