# A second publish of the nightly build undid the hourly one

- **Found by** an independent test of the fixes to builds.
- **How it showed:** It exited with 0, and dropped what the first had kept.
- **Cause:** Files that were put back passed every check of their lineage.
- **Fix:** No build undoes one of changed rows unless it is forced.
- **Test:** `LineageTest.laterChangesDoNotHideWhatTheHourlyBuildDidAndASecondRunIsRefused`.
