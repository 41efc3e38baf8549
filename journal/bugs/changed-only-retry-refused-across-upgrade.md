# A retry of changed rows was refused across an upgrade

- **Found by** an independent test of the fixes to builds.
- **How it showed:** It got `id_used`.
- **Cause:** A version with no record of the flag counted as whole, and release 0.4.0 took the record for other rows.
- **Fix:** The flag is recorded only once every node is upgraded, and compared only if it was recorded.
- **Test:** `LineageTest.aRetryOfChangedRowsPassesAcrossAnUpgrade`.
- **Cost:** Until then, a nightly build that hourly ones overtook is refused, not merged.
