# An agent exited at its start on a full tmpfs

- **Found by** an independent test of agents and attached readers.
- **How it showed:** One listed table had no file yet. Every start failed, so the other tables went stale.
- **Cause:** A new file needs 2 MiB, and a failure of a table's first life ends the process.
- **Fix:** That table takes no rows, is not ready and says why. It starts again once there is room.
- **Test:** `AgentInContainerNightsTest.onAFullTmpfsItStartsAndSharesItsTableOnceThereIsRoom`.
