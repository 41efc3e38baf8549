# `set_tags` waits after all origins restart (open)

**Found by** reading [a fix](writes-passed-the-check-unseen.md) against the promises of 0.2.0, which saved every write but an increment at once.

**How it showed.** In `VettingTest`, a `set_tags` of a few bytes gets `table_behind` while the leader has no table.

**Cause.** Two promises conflict: such a write is saved at once, and none takes a row past 4 MiB. The same write fits one table and overfills another, and only the row tells which. A confirmed write cannot be refused later.

**Fix.** None. The row limit stays, as a refusal loses nothing.

**Tried and dropped.** Nothing was built. The ledger could keep a bound on the widest row, and let through the writes that fit even that one. It would have to follow every publish, rollback, restore and upgrade, a mistake in it would overfill rows unseen, and tables with a wide row would still wait.

**Test.** `whileTheTableLoadsNewTagsThatFitAreSaved` in `VettingTest` is expected to fail. `whileTheTableLoadsNoRowPassesItsLimit` holds the other promise.

**Cost.** `set_tags` waits until one origin has loaded its table. A `Writer` sends it again by itself.
