# A held rollout keeps an erased row on disks

**Found by:** An independent test of the core.

**How it showed:** A key was erased during a held rollout. With the clocks 30 hours on, its row was still on every origin and every subscriber but the canary, and `check` said OK.

**Cause:** The leader cuts the snapshot again, but a waiting `Staging` keeps its download of the first: `Planner` keeps any whole step of the same version.

A second cause was documented, with a warning in `check`: the leader cut no fresh snapshot of a queued or halted version, so that snapshot and all the log since stayed.

**Fix:** A subscriber replaces a waiting download once it is older than the origins' log. An origin closes its download as soon as the stage is level.
The leader cuts queued and halted versions by age, the oldest snapshot first. Origins hold only two of a queue in memory, so those in the middle take the last one's place in turn.
A middle version is due when its snapshot is older than that of the first in the queue. Every origin reads that from the control state, with no clock and no new command.

**Weighed and dropped:**

- Dropping the origins' stage too. All three would restage at the same moment, and no digest of that version would be agreed meanwhile.
- Replacing a waiting download at every fresh snapshot. A busy table has one each time that the log passes a quarter of its size, and every host would fetch it whole.
- Loading a middle version beside both ends of the queue, which needs memory for one more table.

**A wrong guess:** the first simulated test still failed with the fix. A waiting subscriber reports that it is loading, which holds the log for up to six hours. That is within the promise, so the test now moves the clocks.

**Cost:** While a rollout stands still, waiting subscribers download it again about once a retention.

**Test:** `StandingRolloutStoriesTest`, whose four stories fail without the fix, and `known-issues/src/test/rollouts/held-rollout-keeps-erased-row-on-disks.py`
