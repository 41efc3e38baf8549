# A new leader paused a resumed rollout again

**Found by:** An independent attempt to break the pause for [lost hosts](bad-build-spared-the-canaries.md), by reading.

**How it showed:** With three origins and 30 hosts, a build ended 8 and the leader paused. After `rollout resume` and a kill of the leader, the next one paused for the same 8.
Stories showed two more faults. A new leader forgot that the wait for a wave had run out, and let a deadly build go further. And a deploy during a pause excused every host for the rest of the rollout.

**Cause:** Both facts were only in the leader's memory. A host stayed excused even if it came back before the `resume`.

**Fix:** They are in the control state (`Absences`), saved with the pause itself and before the next wave starts. Only hosts that are absent at the end of the pause are excused.

**Test:** `RolloutTest.aResumedRolloutGoesOnUnderANewLeader`, `aNewLeaderKnowsThatTheWait…` and `aDeployDuringAPauseExcusesNoHost`, which failed before. On real processes the rollout now goes live.

**Cost:** The control state of this release holds the names. While a rollout is paused, each change in who is absent saves a command that lists them.
Which hosts had answered reads was still known only to the leader, until [a later fix](new-leader-passed-a-loading-wave.md).
