# Learned origins belonged to one table

- **Found by** an independent test of replacing origins.
- **How it showed:** Once every origin in a node's flags was replaced, it never loaded a new table, `adopt` did not find it after a restore, and a restarted relay heard of no drop.
- **Cause:** Each table kept its own list, and believed it only about the log that it already held.
- **Fix:** `KnownOrigins` is the node's. When the given addresses fail, the learned ones are polled under the same rule of majorities. The warning about useless flags stays.
- **Test:** `DropWatchTest.originsThatOneTableHasLearnedOfGiveAnotherAndTellOfARestore`.
