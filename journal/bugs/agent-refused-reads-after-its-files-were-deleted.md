# An agent refused its own reads after its shared files were deleted

**Found by** an independent test of upgrades.

**How it showed.** `/readyz` and `/v1/read` failed throughout the reload. If the file was a new one, the agent was ready for a moment, and then loaded again.

**Cause.** During a reload its views open the file by its path. And it let the host in before it had put a new file in place.

**Fix.** Its views read the deleted file through the open descriptor, if the tmpfs has room for the next one beside it. A file is put in place before the host is let in.

**Test.** `SharedRoomTest.aWritersOwnReadersGoOnWithItsDeletedFile`, `RoomTest.anAgentWhoseNewFileWasDeletedIsNeverReady`, and the two scripts of agents under `found/upgrade`.
