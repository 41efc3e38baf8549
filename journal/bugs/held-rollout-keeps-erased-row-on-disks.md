# A held rollout keeps an erased row on disks

**Found by:** An independent test of the core.

**How it showed:** A key was erased during a held rollout. With the clocks 30 hours on, its row was still on every origin and every subscriber but the canary, and `check` said OK.

**Cause:** The leader cuts the snapshot again, but a waiting `Staging` keeps its download of the first: `Planner` keeps any whole step of the same version.

**Fix:** None. It is open, and no fix was tried for lack of time.

**Test:** `known-issues/src/test/rollouts/held-rollout-keeps-erased-row-on-disks.py`
