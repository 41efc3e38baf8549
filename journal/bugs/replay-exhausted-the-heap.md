# Replaying large rows exhausted the heap at every start

**Found by** an independent test of subscribers.

**How it showed.** After 1,000 puts of 500 KB that compress well, a sidecar with a heap of 256 MB died on every start. So did an origin with 1 GB, after puts of 1.2 MB.

**Cause.** A slice of the log was bounded by 1,000 changes, and a read by packed bytes. Nothing bounded what was unpacked.

**Fix.** A `Slice` also ends at 2 MiB unpacked, which each batch states. The table, a stage and the cursors all use it. Publishes and exports of the log
had the same mistake: they now cut their tasks by unpacked bytes, and admit them by what they will hold.

**Test.** `ServedTest.unpacksOnlyAFewLargeChanges…` and `StagingTest.aStageReplaysOnlyAFew…` fail without the bound. Both scripts that showed it, and their controls, hold.
So does a run on real processes of 40 writes near the limit of 16 MiB, with restarts and a publish across them, on heaps of 192 MB and 1 GB. Before, its restart and its publish failed.
The publish's bound has only that run.

**Cost.** A hot large row is written more often during a replay. A batch is never split, so the heap must still hold the largest.
