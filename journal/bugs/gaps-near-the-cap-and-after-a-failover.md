# Two gaps that earlier fixes left (open)

**Found by** reading those fixes. Both were then shown in simulated stories, and not on real processes.

**How it showed.** A new leader let a rollout go past a wave whose hosts had gone back to loading. And a serving host whose log was gone stayed behind, though the snapshot fits in its table's place, as a restart shows.

**Cause.** Only [the former leader](new-leader-forgot-lost-hosts.md) knew which hosts had answered reads. A serving host gives up its table only for a snapshot that it estimates at under 90% of its cap.

**Fix.** None has been tried for either.

**Test.** `RolloutTest.aNewLeaderWaitsForAWave…` and `AdmissionStoriesTest.aTableWhoseLogIsGoneGivesWayToASnapshotThatNearlyFills…` are expected to fail.

A third suspicion is that a host which drops its table for a version, and then vetoes it, ends with none. In the one story that was tried it ended on its own version. One with no checkpoint of that version was not tried.
