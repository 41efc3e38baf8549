# A retry of changed rows was refused across an upgrade

- **Found by** an independent test of the fixes to builds.
- **How it showed:** It got `id_used`.
- **Cause:** A version with no record of the flag counted as whole, and release 0.4.0 took the record for other rows.
- **Fix:** The flag is kept in a field that 0.4.0 does not compare, and counts only where it was recorded.
- **Test:** `LineageTest.aRetryOfChangedRowsPassesAcrossAnUpgrade`.
- **Failed attempt:** Recording it only under `strict-rules` left the hourly builds of a young cluster unmarked, and the nightly one undid them.
