# With `client.rack`, compaction dropped unsaved records in silence

**Found by:** An independent test of the clients and connectors.

**How it showed:** While the connector was down, a follower compacted further than its leader. The connector saved 1 of 100 increments and set nothing aside, and `check` said OK.

**Cause:** The consumer read the follower, but `Gaps` looked at the leader. It took any record that was still there for a marker or an aborted one.

**Fix:** The connector drops `client.rack`, so it reads the log that it checks. `Gaps` also checks that each such record is a marker or in an aborted transaction.
Otherwise the partition is read again from where it was saved.

**Tried and dropped**, on paper: keeping the rack, with only the check. The partition would stall until the leader had dropped those records too.

**Test:** `GapsTest`. Both cases fail without the fix. The script that showed the bug saves 100 of 100 now, as does its control.

**Cost:** The connector reads across zones. If a broker's own selector still sends it to such a follower, it retries, and staleness grows.
