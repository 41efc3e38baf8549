# An erasure with no flag reached only the table `default`

- **Found by** a review of the known issues.
- **How it showed:** `write` reported success, and the key stayed in the other tables.
- **Cause:** It took the default table, as for any input.
- **Fix:** In a cluster with several tables, input with only erasures is refused without `--table` or `--all-tables`.
- **Test:** `TableGrantsTest.anErasureMustNameItsTables`.
- **Cost:** Scripts that mean only `default` must say so.
