# At the memory cap, views and scans expire early (open)

**Found by:** An independent list of the manual's promises.

**How it showed:** The manual gave a view 10 s and a scan no limit. When changes need the memory that they hold, a view expires after 1 s and a scan at once.
Both throw, so no answer is wrong.

**Cause:** The old rows and the new do not both fit under the cap.

**Fix:** None. One of three must give way: the cap, the changes or the reader. Waiting for the reader would let one forgotten scan stop a
subscriber for good, and make every other reader stale for a slow view.

**Tried and dropped:** Nothing was built.

**Test:** `ViewsAtTheCapTest`, expected to fail. `MemoryTest.aForgottenScanAndASlowViewGiveWayToChanges` holds the other side.

**Cost:** None.
