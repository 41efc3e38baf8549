# A drained host that was cut off had no table

**Found by** an independent test of hosts.

**How it showed.** The origin stopped during the notice of a rollback. The host dropped its rows, and refused reads for the whole outage.

**Cause.** It waited only for the chunks. The log since their snapshot was fetched after the drop.

**Fix.** `LogAhead` brings that log to the disk before the permit is asked for. If the disk has no room for it, a host that is then cut off for 15 s goes back to its checkpoint.

**Test.** `DrainStoriesTest.aHostThatIsCutOffAsItDropsItsRows…`, and `drained-host-that-is-cut-off-has-no-table.py`.

**Cost.** The log takes disk a little sooner. A host with neither room for the log nor a checkpoint of its version still waits for the outage to end.
