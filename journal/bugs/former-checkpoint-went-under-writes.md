# Under writes, the checkpoint for a switch back was dropped at once

- **Found by** an attempt to keep that checkpoint for longer, which changed nothing on the disk.
- **How it showed:** Within a second of a rewrite, a host's disk had lost the log that leads on from it. Killed at a switch back, it would have had no way to rebuild it.
- **Cause:** It was kept only while the disk's log reached the table's position. The log is written a moment behind the table.
- **Fix:** The log must reach the present checkpoint, and `LogGap` judges the rest.
- **Test:** `RollbackSwitchStoriesTest.theFormerCheckpointStaysThoughTheLogIsWrittenBehindTheTable`.
- **Tried and dropped:** Keeping it through later checkpoints, for as long as memory keeps that version. A simulated host that was killed 30 ms after a switch back then rebuilt it, two minutes after the rewrite. But it needs all the log since: the folder had 692 kB, against 61 kB. Free space is no licence for that, as the manual states a folder's size, and a volume's quota need not show there.
- **Still open:** A host that is killed at a switch back after its next checkpoint, or before it has saved the file that names the former one, is unready until it reaches a source. `soDoesOneThatHasTakenMuchLogSinceTheRewrite` is expected to fail.
