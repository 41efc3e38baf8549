# An expired counter took an empty row with it

- **Found by** the audit's `watched-caps`, with seed 9109.
- **How it showed:** A build deleted a row whose counter then expired, and whose other tag was removed after that. The live row was empty, and the new one absent.
- **Cause:** `Counters` expired the counter after all the log's changes, so it counted as the row's last tag.
- **Fix:** Such a row is empty if the live one is.
- **Test:** `CounterWindowsTest.aRowWhoseLastTagWasRemovedAfterItsCounterExpiredIsEmpty`.
