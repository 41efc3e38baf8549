# Increments and new tags could pass the check unseen

**Found by** the journal's own list of open problems.

**How it showed.** In `VettingTest`: an increment of a wide row was saved behind another writer's word, two such increments overflowed together, and with no table two writes took a row to 6 MB.

**Cause.** A long check ran on a worker against the writes that had been proposed when it began, while others were proposed before it ended. With no table, only increments were held back.

**Fix.** While a long check runs, no write to its rows is checked or proposed. Those that wait go in order. With no table, `set_tags` is held back as an increment is.

**Tried and dropped.** Nothing for later versions: a write is confirmed before the build that it will be applied to exists, so no check can see that row. `noRowPassesItsLimitInALaterVersion` is expected to fail.

**Test.** `noWriteSlipsIn…`, `slowChecksOfOneRow…`, `aWriteToTwoBusyRows…` and `whileTheTableLoadsNoRowPassesItsLimit` in `VettingTest`.

**Cost.** Writes to one wide row are checked one at a time. After all origins restart, `set_tags` waits until one has loaded its table.
