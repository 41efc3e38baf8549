# A takeover doubled a followed file

**Found by** an independent test of the operator's tools.

**How it showed.** A `write --follow` that was pointed at the standby saved its whole file again: 200 for 100 lines.

**Cause.** Bookmarks were not carried.

**Fix.** The log's export gives the bookmarks that each batch moves. The follower cuts its copies where batches end, and a copy moves the bookmarks of followed files together with its changes. The seed has those from before. The log of release 0.2.0 names no bookmarks, so there the follower asks for the head's cursors in every round, and ends the round where they stand. At first it asked every 10 s, and a takeover doubled the lines since.

A later independent test upgraded both clusters in place, and a takeover then saved an idle file again: 2,000 for 1,000 lines. The standby had its lines from release 0.2.0, and no move in the log brought the bookmark. The follower now starts with the head's cursors behind every release.

**Tried and dropped**, on paper. Carrying the bookmarks of runs too: the log hears of a run's end only with a later change, so the same small input would pass for a retry at the standby, and be lost.

**Test.** `ReloadTest.aFollowedFileGoesOn…` (two) and `StretchTest.isCutWhereABatchEnds…`. The script counted 200 before the fix, and 100 with it. For the later fixes, `ReloadTest.aFileThatWasIdle…` and `aCopyFromReleaseTwo…`, which fail without them. That script now counts 1,000.

**Cost.** The export decodes each batch once more. Release 0.2.0 lists its cursors once a round, for at most about a quarter of the time. That was not measured with many named writers.

**Between two steps of one copy.** A backlog of over 512 KB behind release 0.2.0 is copied in steps, and a takeover between them saved those steps' lines again. That log does not say which write moved which bookmark, so the line cannot be known. The first step now marks the files that will move as unsure, and the last clears that. A writer that finds the mark refuses to start, unless it has `--again`. `ReloadTest.aTakeoverInsideABacklog…` shows it, in place of a case of `StretchTest` that ran no takeover.

The same was feared for a batch that is larger than one write, and `StretchTest` made one up. No origin saves one: writes share an entry only up to 256 KB. `EntryBatcherTest.anEntryOfSeveralWrites…` holds it to that.
