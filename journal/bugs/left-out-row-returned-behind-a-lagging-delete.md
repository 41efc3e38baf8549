# A row that the job left out returned behind a lagging delete

- **Found by** an independent test of builds against a model.
- **How it showed:** The build lacked a put or delete of the row, and had a later increment. The row came back, though it had no deadline.
- **Cause:** The job's counter might have had an older deadline, so the row was taken to have expired.
- **Fix:** `LeftOutRows` applies the changes that the job read to the row as it was before. The row returns only if the result has expired.
- **Test:** `ExpiringBuildsTest.aRowThatTheJobLeftOutStaysOutBehindALaggingDelete`, which failed without the fix, and `CounterWindowsTest.aRowThatExpiredForTheJobAloneComesBack`.
