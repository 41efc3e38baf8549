# A first build went live with `n/a+3` in a counter

**Found by** an independent check of clients' records.

**How it showed.** An increment was saved while `publish` was building a table with text in that counter. Both succeeded.

**Cause.** The build tries the changes up to its position, and a rollout the rest. A first version has no rollout.

**Fix.** Its commit passes the same test at the leader as a rollout's last step. See [the decision](../going-live-at-a-known-position.md).

**Test.** `VettingTest.aWriteThatFitsOnlyTheLiveVersionIsSavedAndKeepsTheBuildFromGoingLive` and the two after it, and `GoingLiveTest`.

**Cost.** If writes go on, a first publish waits for the leader to load it, however long that takes.
