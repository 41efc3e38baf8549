# A restore that was run again hid records that the table lacked

- **Found by** an independent test of backups.
- **How it showed:** The first run was killed after its version's commit. After the second, nothing was set aside, and `check` said OK.
- **Cause:** The cursors were seeded again, which undid what the commit had marked and renumbered.
- **Fix:** Once the seed's version exists, an origin seeds no source a second time. With `strict-rules` the ledger also passes over any that were on their way. Passing over all cursors was tried first, and `BackupTest` showed that this loses those that had not come yet.
- **Test:** `CopiesTest.aSeedKeepsItsSourcesOnceItHasItsTable`.
