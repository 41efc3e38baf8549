# A queued build went live with the misfit that had halted the one before

**Found by** an independent check of clients' records.

**How it showed.** Both had text in a counter. An increment halted the first. The second went live, and hosts served `n/a+3`.

**Cause.** The second was staged beside the first. They shared the row, and its misfit was counted only for the first.

**Fix.** A build's count is not believed where another version in the same table has had a misfit since it was built. It is loaded elsewhere, and counts for itself. A build that has yet to go live gets no fresh snapshot until its count is 0 there. See [the decision](../going-live-at-a-known-position.md).

**Test.** `OriginTablesTest.aQueuedBuildHasItsOwnCountOfMisfitsWhateverRowsItShares`.

**Cost.** Such a build may take a table's memory of its own at the origins.
