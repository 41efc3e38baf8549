# A connector's first start trusts timestamps

**Found by:** The author of the connector. An independent test of the core then showed it with a lone origin's clock.

**How it showed:** A table holds a topic's records, but was stamped with `--at`. If the records look newer than the table, the connector
applies them again without asking.

**Cause:** It compares the first record's time, which is the producer's, with the ledger's time of the publish. A producer's clock can be
ahead. A lone origin's ledger is behind by all its downtime.

**Fix:** In part. The connector asks if any record's time is in the future, and corrects the time of the publish by how far the ledger's
clock is behind its own. **Still open:** once a fast clock's times have passed, nothing in Kafka's log tells its records from later ones.

**Tried and dropped:** Only weighed: asking at every first start beside a table. It refuses the documented order, which is to publish,
produce and connect, and every partition that is added while the connector is down. Short of that no fix is possible: a record sent before the
publish by a fast clock, and one sent after it by a right one, leave the same bytes in Kafka and the same state at the origins.

**Test:** `KafkaFirstStartTest.aFirstStartDoesNotTrust…` and `aLoneOriginsDowntime…` failed without the fix.
`aFirstStartSeesThatAnOldRecord…` is expected to fail.

**Cost:** One more question at a first start, with a fast clock or after a lone origin's downtime. `/v1/versions` has a field `now`.
