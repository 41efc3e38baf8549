# A sidecar named its tables to anyone

- **Found by** an independent test under stress.
- **How it showed:** `/readyz?table=X` listed the tables, with no certificate.
- **Cause:** The refusal of an unknown table listed the others.
- **Fix:** It names only the table that was asked for. Plain `/readyz` can still name an unready table.
- **Test:** `TableGrantsTest.theRefusalOfAnUnknownTableNamesNoOther`.
