# A full table took the room of one that had dropped its rows

- **Found by** an independent test of subscribers.
- **How it showed:** Two tables were stuck at a common cap. One dropped its rows for a smaller version, the other grew into their room, and the first never loaded again.
- **Cause:** A table's claim shrank with its rows.
- **Fix:** A table that drops rows, repairs them in place, or reloads after a failure keeps its claim until it has been at the head again.
- **Test:** `SharedCapTest.aTableThatDropsItsRowsKeepsTheirRoomUntilItIsAtTheHeadAgain`.
