# A refused rollback's commands did not repeat the reverts

- **Found by** an independent test of the fixes to reverts.
- **How it showed:** Run one after the other, the second was refused, as the first was still going out. For a named table, both went to the default one.
- **Cause:** They lacked `--wait`, and `revert` was not among the commands to which a message adds `--table`.
- **Fix:** Both are added.
- **Test:** `RollbackOfBuildsTest.itsAdviceNamesTheTableAndWaits`, and the script `rollbacks-advice-does-not-repeat-the-reverts`.
