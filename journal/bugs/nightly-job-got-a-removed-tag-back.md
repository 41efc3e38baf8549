# A tag that the nightly job had removed came back

- **Found by** an independent test of builds against a model.
- **How it showed:** The job's row expired while it ran, and an hourly build added another tag. The whole hourly row was kept.
- **Cause:** A row that had expired was taken for one that the job had left out.
- **Fix:** Only the tags that the hourly build changed are kept.
- **Test:** `ExpiringBuildsTest.aTagThatTheJobRemovedStaysRemovedThoughItsOthersExpire`, which failed without the fix.
