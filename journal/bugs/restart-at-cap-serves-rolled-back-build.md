# A subscriber restarted near its cap serves a rolled-back build

**Found by:** An independent test of the core.

**How it showed:** A sidecar with room for fewer than two tables was down during a rollback. It started beside healthy origins and went on serving the bad build.

**Cause:** The rollback does not fit beside its checkpoint. `Room` keeps those rows though nothing reads them, and `Readiness` does not ask whether their version was undone.

**Fix:** [One verdict](../version-verdict.md), which `Readiness` asks too. `Room` drops rows that the host may not start on.

**Test:** `UndoneVersionStoriesTest.withRoomForOneTable…` and `.ifItVetoesThatRollback…`, which failed before, and `known-issues/src/test/rollouts/restart-at-cap-serves-rolled-back-build.py`
