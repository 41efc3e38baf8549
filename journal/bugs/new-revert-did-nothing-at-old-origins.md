# This release's `revert` did nothing at an origin of 0.5.0

**Found by** an independent test of upgrades.

**How it showed.** It printed "20 rows differ", made no version, and exited with 0.

**Cause.** The command publishes if the origin's report says that a version is needed. Origins of 0.5.0 do not say, which read as no.

**Fix.** Where the origin does not say, any change in the period needs a version.

**Test.** `RevertTest.theReportOfAnOriginOfTheReleaseBeforeIsPublished`.
