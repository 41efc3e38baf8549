# Repeating a revert refused the job that was restarted after the first

**Found by** an independent test of the fixes to reverts, before the release.

**How it showed.** The second revert had the first one's `--since`. A job whose cut had the first changes mended, and lacked the later ones, got `input_reverted`.

**Cause.** A revert recorded its whole period, and a job was refused if its version lacked that revert.

**Fix.** It records only the changes that it newly voids, unless it mends rows that the first had left, or overrides builds.

**Test.** `SecondRevertTest.aJobThatWasRestartedBetweenTheTwoIsNotRefused`. `RevertStoriesTest` had excused this refusal, and now does so only with `--over-builds`.
