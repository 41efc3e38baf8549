# A stall while rebuilding served the version before the last

**Found by** an independent test of recent fixes, by reading. It was then shown in the simulator, and not on real processes.

**How it showed.** A subscriber restarted with no source, and was paused for 35 s just after its checkpoint had loaded. It then served version 1, though its disk could rebuild version 2. A disk that stalled for as long did the same. Version 1 had not been undone.

**Cause.** Seven seconds with no progress were taken to mean that the last version cannot be rebuilt.

**Fix.** Time in which the process did not run no longer counts. Nor does time in which a worker's task is out (`Errands`), as workers do all reading of the disk.

**Test.** `RestartStoriesTest.pausedWhileItRebuilds…` and `.withItsDiskStalledWhileItRebuilds…` failed, and pass. The second could not pass as it was written: a simulated call keeps the rate at which it began,
so the stall lasted 45 minutes, and the test waited for one. It now stalls for a few minutes and waits for five, and still fails without the fix.

**Cost.** After a pause, the earlier version is served up to 7 s later where the last is really lost. A disk that hangs for good keeps such a host unready until it has a source.
