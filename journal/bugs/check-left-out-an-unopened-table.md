# `check` left out a table that the origin had not opened

- **Found by** an independent test of the origins.
- **How it showed:** It said OK while that table's only subscriber was dead.
- **Cause:** The verdict covered the open tables, and not the directory.
- **Fix:** An origin that lacks a table gives no verdict on the whole cluster, so the command asks the next. The others name its trouble.
- **Test:** `TablesTest`.
- **Cost:** If no origin has every table, `status` and `check` need `--table`.
