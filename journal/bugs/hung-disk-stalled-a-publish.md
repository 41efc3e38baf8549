# One origin's hung disk stalled a publish

**Found by** an independent test of builds, from a limit that the journal had recorded.

**How it showed.** The disk of the follower that had taken a build hung. The other two origins went on saving writes, and `publish` waited for its whole timeout.

**Cause.** Work in the process has no limit of time, and the command took every event for progress.

**Fix.** Raft writes to the same disk, and already knows when it hangs. After 30 s of that, the origin ends the publish with 503, and the command goes to another. The plan was to move on after a minute with no progress. But a long sort or a wait for a peer shows none either, and a wrong guess throws away a large build.

**Test.** `hung-disk-of-one-origin-stalls-a-publish.py`, and `HungDiskTest` for the wait.

**Cost.** A scratch folder that is mounted on a disk of its own is not watched. Nor is a table server's disk.
