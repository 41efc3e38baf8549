# A stamp that was cut from lost changes was accepted

**Found by** a review of the causes that other bugs share.

**How it showed.** Origins that go back to old copies of their disks keep the log's id and use its positions again. A build stamped before that was published as if it held the new changes up to its position, which then left the table.

**Cause.** The stamp named a log and a position, and not the history.

**Fix.** `cut` writes the log's hash chain at its position into the stamp. `publish`, `export` and `log` send it, and the origin refuses another with `another_history`. A backup's export is tied to its cursors in the same way.

**Test.** `OldCopiesTest.aStampCountsOnlyInTheHistoryThatItWasCutFrom`. Without the fix that fails.

**Cost.** The stamp file has format 2. One of format 1, and a typed position, have no chain and are checked as before.
