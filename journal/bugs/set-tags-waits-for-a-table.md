# `set_tags` waits after all origins restart (open)

**Found by** reading [a fix](writes-passed-the-check-unseen.md) against the promises of 0.2.0, which saved every write but an increment at once.

**How it showed.** In `VettingTest`, a `set_tags` of a few bytes gets `table_behind` while the leader has no table.

**Cause.** Two promises conflict: such a write is saved at once, and none takes a row past 4 MiB. The same write fits one table and overfills another, and only the row tells which. A confirmed write cannot be refused later.

**Fix.** None. The row limit stays, as a refusal loses nothing.

No fix can save every such write that fits at once. Take two tables that differ only in that row, which is small in one and at the limit in the other. The answers must differ, so the leader must know the row.
Its size at the head depends on its chunk in the snapshot and on every change since. That log has no index by key, and may be a quarter of the snapshot's size, so reading one row is a wait of the same kind as loading the table.
Saving the size of each row with the ledger would be a second table to load. Saving the write unchecked gives up the row limit.

**Tried and dropped.** Nothing was built. The ledger could keep a bound on the widest row, and let through the writes that fit even that one. It would have to follow every publish, rollback, restore and upgrade, a mistake in it would overfill rows unseen, and tables with a wide row would still wait.

**Test.** `whileTheTableLoadsNewTagsThatFitAreSaved` in `VettingTest` is expected to fail. `whileTheTableLoadsNoRowPassesItsLimit` holds the other promise.

**Cost.** `set_tags` waits until one origin has loaded its table. A `Writer` sends it again by itself.
