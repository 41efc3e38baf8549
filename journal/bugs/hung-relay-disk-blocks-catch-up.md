# A relay with a hung disk blocked catch-up, and said that it was well

**Found by** an independent test of the stream.

**How it showed.** A subscriber that was far behind stayed unready for as long as its relay's disk hung.

**Cause.** The relay answered only once it had sealed the stretch on disk, with no limit. Nothing noticed a write that never ended.

**Fix.** A step of sealing fails after 5 s, and the child is answered directly. Once the log's work has stood still for 3 s, nothing is sealed or read from the disk. After 10 s that is the node's problem.

**Test.** `CatchUpTest.aRelayWhoseDiskHangsSaysSo…`. With the fix taken out, it fails.
The case that showed it, on real processes, failed before the fix and holds with it.

**Cost.** None.
