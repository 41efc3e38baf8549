# A veto just after a crash was lost if its process then ended

- **Found by** an independent test of [an earlier fix](second-process-spoke-for-a-subscriber.md), which caused it.
- **How it showed:** A subscriber crashed. Within 3 s it restarted, vetoed a build and stopped. The build went live.
- **Cause:** While the earlier process might still run, origins took the veto out of each report, and relied on a later report to repeat it.
- **Fix:** `Namesakes` keeps the last such report. After 3 s it counts the veto, unless an earlier process has been heard since. That also covers a second crash, and a restart in another folder.
- **Test:** `SharedNameTest.aVetoInItsLastReportCountsOnlyIfTheFirstIsGone`.
