# A restart wrote erased rows back to a subscriber's disk

- **Found by** an independent test of the operator's tools.
- **How it showed:** On a quiet table, a host with an empty log asked from position 0. Its parent sent the dropped log from memory, and it stayed on disk.
- **Cause:** A host trimmed its log only when the origins' start had moved.
- **Fix:** It trims again whenever it holds log that both it and the origins have let go.
- **Test:** `DroppedLogTest`.
- **Cost:** Those rows are on disk again for a few seconds after each such restart.
