# A dropped table kept its room on the tmpfs

- **Found by** an independent test of the fix in `tmpfs-was-no-part-of-the-cap.md`.
- **How it showed:** After the drop of a table of 172 MiB on a tmpfs of 256 MiB, an agent refused another table's build with 185 MiB free, and went stale.
- **Cause:** A drop released the table's share of the memory cap, but not that of the tmpfs. The empty table that waits for the name then reserved the old claim.
- **Fix:** `TableSettings.releaseShares` releases both.
- **Test:** `SharedRoomTest.aDroppedTableLeavesItsRoomToTheOthers`.
- **Cost:** None.
