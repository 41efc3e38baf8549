# A row that the job left out returned behind a lagging delete

- **Found by** an independent test of builds against a model.
- **How it showed:** The build lacked a put or delete of the row, and had a later increment. The row came back, though it had no deadline.
- **Cause:** The job's counter might have had an older deadline, so the row was taken to have expired.
- **Fix:** `LeftOutRows` applies the changes that the job read to the row as it was before. The row returns only if the result has expired.
- **Test:** `ExpiringBuildsTest.aRowThatTheJobLeftOutStaysOutBehindALaggingDelete`, which failed without the fix, and `CounterWindowsTest.aRowThatExpiredForTheJobAloneComesBack`.

## A drop on purpose counted as an expiry

- **One run:** a job leaves a row or a counter out on purpose. All that it saw of it expires before the publish. It should stay out.
- **The other:** the job ran later, and left it out because it had expired. The tags that the build lacks must be kept.
- **Fix:** Both are refused with `expiry_unknown` if their results differ, unless `--expired-by` or the stamp's `expired_by` says when the job judged expiry. A deadline before the last change that the job read needs no such word.
- **Not done:** `cut --stamp` does not fill the time in. A job that copies that stamp and goes by its own clock would then bring expired counters back, unwarned.
- **Test:** `CounterWindowsTest.butNotOneThatTheJobLeftOutBeforeItExpired`, which was an expected failure, `aResetOutlastsTheOldDeadlineIfTheJobSaysThatItCameFirst` and `aJobThatDropsWhatHadExpiredAtItsCutNeedNotSaySo`. The model's jobs drop no such row.
- **Cost:** A job that drops such rows or counters, on purpose or by its own clock, needs the flag. On a large table that is every night.
