# At the memory cap, views and scans expired early (open for scans)

**Found by:** An independent list of the manual's promises.

**How it showed:** The manual gave a view 10 s and a scan no limit. When changes needed the memory that they held, a view expired after 1 s and a scan at once.
Both throw, so no answer is wrong.

**Cause:** The old rows and the new do not both fit under the cap, so one of three must give way: the cap, the changes or the reader.

**Fix:** A view keeps its lifetime, and changes wait. A table that is only held by views is not dropped for a snapshot.

**Still open:** A scan has no lifetime to wait for. One that is forgotten would stop the subscriber for good, and a slow dump would keep every other reader stale for its length.
Only weighed: to end just idle scans, which leaves the slow dump; and to give scans a view's 10 s, which a checkpoint of minutes would use up before it is ended anyway.

**Test:** `ViewsAtTheCapTest.aViewKeepsItsWholeLifetime` failed, and passes. It used to require the changes to go through as well, which the cap forbids.
`.aScanGoesOn` is expected to fail. `MemoryTest.aForgottenScanAndASlowViewGiveWayToChanges` holds the other side, now after the whole lifetime.

**Cost:** At the cap, a slow view holds changes up for 10 s and not 1 s. Staleness shows it.
