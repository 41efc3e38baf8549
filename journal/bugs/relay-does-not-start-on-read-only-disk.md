# A relay did not start on a read-only disk

**Found by** an independent test of the stream.

**How it showed.** It exited with `lock: Read-only file system`, though it needs nothing from its disk.

**Cause.** Any failure to lock the folder ended the start.

**Fix.** A relay goes on without the lock, as a subscriber does, unless another node holds it or the folder is not there.

**Test.** `PortsTest.aRelayStartsOnADiskThatTakesNoLock…`. With the fix taken out, it fails.
The case that showed it, on real processes, failed before the fix and holds with it.

**Cost.** None.
