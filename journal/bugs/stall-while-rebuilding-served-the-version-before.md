# A stall while rebuilding served the version before the last

**Found by** an independent test of recent fixes, by reading. It was then shown in the simulator, and not on real processes.

**How it showed.** A subscriber restarted with no source, and was paused for 35 s just after its checkpoint had loaded. It then served version 1, though its disk could rebuild version 2. A disk that stalled for as long did the same. Version 1 had not been undone.

**Cause.** Seven seconds with no progress were taken to mean that the last version cannot be rebuilt.

**Fix.** Time in which the process did not run no longer counts. The stalled disk is still open: rebuilding cannot yet tell a read that is under way from one that found nothing.

**Test.** `RestartStoriesTest.pausedWhileItRebuilds…` failed, and passes. `withItsDiskStalledWhileItRebuilds…` is expected to fail.

**Cost.** After a pause, the earlier version is served up to 7 s later where the last is really lost.
