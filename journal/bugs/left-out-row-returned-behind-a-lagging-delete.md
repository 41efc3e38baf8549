# A row that the job left out returned behind a lagging delete

- **Found by** an independent test of builds against a model.
- **How it showed:** The build lacked a put or delete of the row, and had a later increment. The row came back, though it had no deadline.
- **Cause:** The job's counter might have had an older deadline, so the row was taken to have expired.
- **Fix:** `LeftOutRows` applies the changes that the job read to the row as it was before. The row returns only if the result has expired.
- **Test:** `ExpiringBuildsTest.aRowThatTheJobLeftOutStaysOutBehindALaggingDelete`, which failed without the fix, and `CounterWindowsTest.aRowThatExpiredForTheJobAloneComesBack`.

## What cannot be told

- **One run:** a job leaves a row or a counter out on purpose. All that it saw of it expires before the publish. It should stay out.
- **The other:** the job ran later, and left it out because it had expired. The tags that the build lacks must be kept.
- **Why not refuse both:** the builds and the logs are the same, and a large table has such rows every night.
- **Test:** `CounterWindowsTest.butNotOneThatTheJobLeftOutBeforeItExpired`, which is expected to fail. The model's jobs drop no such row.
