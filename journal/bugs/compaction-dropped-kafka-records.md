# Compaction dropped unsaved records, and nothing said so

**Found by:** Three independent tests: of the connector, of its assumptions, and of faults that others have reported.

**How it showed:** While the connector was down, Kafka's cleaner dropped a tombstone and all but one increment of a key. The connector read
on, and `check` said OK.

**Cause:** Every gap in offsets was taken for a transaction's marker or an aborted record.

**Fix:** `Gaps` fetches each gap from the leader as it is stored. An offset that is still there belongs to a transaction. Any other was
dropped, and is treated as an expired one: the connector exits, or with `--skip-expired` sets the range aside.

**Tried and dropped:** Only weighed: reading the topic's settings needs another right and misses a policy that was changed back.
`min.compaction.lag.ms` is 0 by default, so time proves nothing for a connector that keeps up. A second consumer cannot tell a marker from
the empty batch that the cleaner leaves.

**Test:** `KafkaGapsTest.recordsThatCompactionDropped…`. It failed without the fix. The script that showed the bug holds now.
`theGapsOfTransactions…` is the other side.

**Cost:** A transactional topic is fetched up to twice. A first load of a topic that was already compacted needs `--skip-expired`. The
connector uses classes of Kafka's client that are not its public API, so an upgrade of that library needs the connector's tests.
