# A connector's first start trusted timestamps

**Found by:** The author of the connector. An independent test of the core then showed it with a lone origin's clock.

**How it showed:** A table holds a topic's records, but was stamped with `--at`. If the records looked newer than the table, the connector
applied them again without asking.

**Cause:** It compared the first record's time, which is the producer's, with the ledger's time of the publish. A producer's clock can be
ahead, and once its times have passed nothing in Kafka tells its records from later ones. A lone origin's ledger is behind by all its downtime.

**Fix:** Times can now only add a question. Before a topic's first source is made, the connector reads its records and looks their keys up in the table
(`Overlap`). It asks if it finds one, or may not read rows. A table with none of those rows holds none of the records, whatever any clock said.
A clock that is behind costs a question and no record. Once the topic feeds the log, a build that reads it must be stamped with offsets, so a partition that is
added later is not looked up, nor is a topic that was created anew.

**Tried and dropped:** Only weighed: asking at every first start beside a table. It is simpler, but also refuses a topic whose rows are all new.

**Test:** `KafkaFirstStartTest.aFirstStartAsksIfRecordsThatLookNew…` failed without the fix, and `aFirstStartSeesThatAnOldRecord…` was expected to fail.
`aClockThatIsBehind…` and `aPartitionThatIsAdded…` cover the other side. Two tests of refused records, `Disaster`, `WarehouseNightsTest`, the audit's `kafka`
and the rig's timing of `ingest` now place their sources first, as their records change rows of their tables.

**Cost:** Publishing, producing to the table's rows and only then connecting needs `--start-at earliest` once. A first start beside a table waits until every partition has a broker,
and may read the topic twice, as do its interceptors. `/v1/versions` has a field `now`.
