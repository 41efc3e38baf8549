# `--all-tables` left tables out

- **Found by** an independent test of leads from reading the code.
- **How it showed:** With limited credentials, an erasure and a backup exited with 0 and missed a table.
- **Cause:** The origins list only the tables that the credentials reach.
- **Fix:** The flag is refused with such credentials.
- **Test:** `TableGrantsTest.theAdminOfOneTableChangesNothingOfTheCluster`, which expected such a backup to pass.
