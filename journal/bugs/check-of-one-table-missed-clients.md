# `check --table` missed every client's certificate

- **Found by** an independent test of the operator's tools.
- **How it showed:** It said OK while a feed had two minutes left.
- **Cause:** Clients were noted only for the default table.
- **Fix:** They are noted for each table that they may use.
- **Test:** `TableGrantsTest.aTablesOwnStatusCountsTheClientsThatMayUseIt`.
