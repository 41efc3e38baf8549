# A lost list of erased keys was never rebuilt

- **Found by** a developer, while mending damaged snapshots.
- **How it showed:** With both copies damaged on every origin, builds and backups were refused for good, and so were a restored table's writes. The only way out was a restore, which loses the later writes.
- **Cause:** Only origins hold the list, and the log keeps an erasure only for its retention.
- **Fix:** Every backup has the list. `restore --only-erasures` gives it to the origins, which check that it is of their history, and carry it on by their log. They refuse it if an erasure may lie between its end and the log's start.
- **Test:** `LostErasureListTest`.
- **Cost:** It takes an operator and a backup, and `check` says so. With no backup, `LostSnapshotTest.aLostListOfErasedKeysIsRebuilt` is still expected to fail.
- **First attempt:** An independent test found that it refused a backup from before the first erasure. It also asked for one more write if the list stood at the head, which a restored table refuses. A repair may now take the lost list's position.
