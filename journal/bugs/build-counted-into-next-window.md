# A build added an expired counter's increments to the next

- **Found by** an independent test of publishing.
- **How it showed:** A counter of 5 became 705.
- **Cause:** The deadline that had passed was on no increment and no surviving tag.
- **Fix:** `Counter` settles every counter that a build has in part, once the table has had a deadline.
- **Test:** `ExpiringBuildsTest.alsoIfNoIncrementShowsItsDeadline`.
