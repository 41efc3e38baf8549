# A wholly expired build passed the checks on a table with no writes

- **Found by** an independent test of publishing.
- **How it showed:** `publish` reported no row removed, and every row was absent.
- **Cause:** A build's time is that of the last change.
- **Fix:** The size check leaves out what has expired by the origin's clock. Those rows are still stored, as a standby's next change may be dated earlier than its clock.
- **Test:** `ExpiringBuildsTest.theSizeCheckSeesWhatHasExpiredSinceTheLastChange`.
