# A sidecar named its tables to anyone

- **Found by** an independent test under stress.
- **How it showed:** `/readyz?table=X` listed the tables, with no certificate.
- **Cause:** The refusal of an unknown table listed the others.
- **Fix:** It names only the table that was asked for. `/readyz` gives its reason only to a caller that may see the tables that it could name.
- **Test:** `TableGrantsTest.theRefusalOfAnUnknownTableNamesNoOther` and `readinessNamesNoTableToOneWhoMayNotUseIt`.
