# One small write swelled watches past their memory

- **Found by** an independent stress test.
- **How it showed:** A write to 1,000 rows with long tag names killed a sidecar that had eight watches.
- **Cause:** A step was weighed by its packed rows, and then all were spelled out at once. So were the rows of a shard.
- **Fix:** `WatchedRows` spells out a row only when the watcher has taken the event before.
- **Test:** `WatchTest.theRowsOfOneStepAreSpelledOutAsTheyAreRead`.
