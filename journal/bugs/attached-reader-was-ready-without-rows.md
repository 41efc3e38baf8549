# An attached reader was ready while its agent had no rows

- **Found by** an independent test of agents.
- **How it showed:** After the agent had dropped its rows to load others, `isReady()` was true and every read threw.
- **Cause:** The reader's status went by the file's state alone, and that mark is on its shards.
- **Fix:** The status looks at a shard too.
- **Test:** `SharedRoomTest.readersAreToldThatDroppedRowsAreNotReady…`.
