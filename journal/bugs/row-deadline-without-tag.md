# A row's deadline was dropped if it had no tag

- **Found by** an independent test of publishing.
- **How it showed:** Expired CSV rows with no tag stayed for ever.
- **Cause:** The deadline goes to each tag, and there was none.
- **Fix:** `RowBuilder` refuses such a row.
- **Test:** `DeadlineColumnsTest.aRowsDeadlineNeedsATag`.
