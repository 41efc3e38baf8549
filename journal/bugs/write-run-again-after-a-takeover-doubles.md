# `write`, run again after a takeover, saved the copied lines twice (open behind release 0.2.0)

**Found by** reading, and then shown on real processes.

**How it showed.** The primary was killed during a `write` of 1,500,000 increments, which said that the same input "goes on from what was saved". The standby had copied 24,966.
After the takeover the same command counted 1,524,966.

**Cause.** Only followed files' bookmarks were copied, so the standby knew no run of the primary's, finished or not.

**Fix.** Copies carry every bookmark (`RunBookmarks`), so `write` decides at a standby by the rules and lists that it uses at the primary.

- A run's progress is in the batch of its changes, and so is exact for each copy.
- Its end has no change, and reaches the log only with a later one. Without it, a piped command that was the primary's last write would be refused at the standby.
  So while a run is open and the log is quiet about it, the follower asks `GET /v1/runs`, after 100 ms and then ever less often. A run that the list lacks has ended.
- A new standby asks once for the finished runs too.
- If the end never comes, a retry saves nothing, `--again` asks as it does after a restore, and input with no increment is saved again.
- A bookmark that the standby has moved itself is never replaced, and stops no copy: both clusters may get the same command on purpose.

**Dropped on paper.** Reading the bookmark itself at the primary needs the `write` role there. `/v1/cursors` has a thousand fingerprints for each named writer.

**Still open.** The log of release 0.2.0 names no bookmark, and its cursors list only unfinished ones. A run that begins and ends between two rounds leaves no trace there.

**Cost.** A standby keeps the primary's lists of runs, up to about 2 MB. A follower that starts asks each cluster once more. A repeat on purpose waits 3 s for an end that was not copied, also after a restore.

**Tests.** `WriteTakeoverTest`, of which `soIsOneBehindRelease2` is expected to fail, and `WriteResumeTest.aRunThatWasCutOffIsNotSavedAgainAfterATakeover`.
On real processes, with the primary killed during 600,000 increments, the standby went on after line 21,055 and counted 600,000.
