# A host kept the gap that a full disk had left

- **Found by** an independent test of disk faults.
- **How it showed:** After 5 s of a full disk and a healthy minute, a host that restarted with no origin had 68 of 1,117 rows.
- **Cause:** Batches that cannot be written are dropped, and nothing made a checkpoint due for that.
- **Fix:** Once the disk works again, a gap since the checkpoint makes another due, and is a disk problem until then (`LogGap`).
- **Test:** `RestartStoriesTest.aGapThatAFullDiskLeftInItsLogIsMendedByACheckpoint`.
