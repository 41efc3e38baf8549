# A row that the job dropped came back

- **Found by** an independent test of publishing.
- **How it showed:** It had a segment, and no opt-out.
- **Cause:** An earlier change that the build lacked was applied to the absent row. The tests' model did the same.
- **Fix:** The row stays out if the build holds its last change, unless expiry alone can explain its absence.
- **Test:** `ExpiringBuildsTest.aRowThatTheJobLeftOutAfterItsLastChangeStaysOut`.
