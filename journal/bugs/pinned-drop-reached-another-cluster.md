# A pinned `table drop` deleted another cluster's table

- **Found by** a review of the code.
- **How it showed:** With `TIDEMARK_TABLE` and that table's `TIDEMARK_LOG_ID` set, `table drop` went through at another cluster.
- **Cause:** Calls about the list of tables go to the default table, so they discarded a pin of any other.
- **Fix:** They first look for the pinned log among the cluster's tables, and are then pinned to that cluster. This covers `create`, `limit`, `list` and `restore` too.
- **Test:** `TableMistakesTest`.
- **Cost:** One more request for such a command.
