# A build of changed rows by offsets undid a revert

**Found by** an independent test of the fixes to reverts, before the release.

**How it showed.** Its offsets included a reverted record, which went live again with exit code 0.

**Cause.** Only whole builds were asked about reverted records.

**Fix.** Such a job is asked too, once, and apart from the nightly one.

**Test.** `BuildAfterRevertTest.soIsAnHourlyJobThatReadsThem`.
