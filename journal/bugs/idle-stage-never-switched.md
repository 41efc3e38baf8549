# A stage that got level by replaying never switched on an idle log

**Found by.** An independent test of restarts, in two runs of five.

**How it showed.** After a restart in mid-rollout an origin staged the live version, never switched, and refused reads until the next write.

**Cause.** By reading: a stage noted its digest when it was merged and when the table applied a batch, but not when its own replay made it level.

**Fix.** It notes its digest after each replay too.

**Test.** `StagingTest.aStageThatTheTableOvertook…`, which fails without the fix. The independent test's script held for five rounds, which proves little for a race.

**Cost.** None.
