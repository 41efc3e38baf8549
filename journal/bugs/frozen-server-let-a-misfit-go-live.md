# One frozen table server let a build with a misfit go live

**Found by** an independent check of clients' records.

**How it showed.** A server froze, an increment was saved, and the rollout was resumed. The other two servers had met the misfit.

**Cause.** One server spoke for each part, and its count had no position.

**Fix.** Each count names its position, any server's misfit counts, and the leader waits for a count from past the writes that it has not checked itself. See [the decision](../going-live-at-a-known-position.md).

**Test.** `VettingTest.aWriteThatFitsOnlyTheLiveVersionIsSavedAndKeepsTheBuildFromGoingLive`. The frozen server itself is in the script `frozen-table-server-lets-misfit-build-go-live.py`.

**Cost.** Until `release-5-1`, a placed table's writes of the last moment are checked against the live version alone.
