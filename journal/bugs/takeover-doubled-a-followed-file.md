# A takeover doubled a followed file

**Found by** an independent test of the operator's tools.

**How it showed.** A `write --follow` that was pointed at the standby saved its whole file again: 200 for 100 lines.

**Cause.** Bookmarks were not carried.

**Fix.** The log's export gives the bookmarks that each batch moves. The follower cuts its copies where batches end, and a copy moves the bookmarks of followed files together with its changes. The seed has those from before. The log of release 0.2.0 names no bookmarks, so there the follower asks for the head's cursors, and carries them once it has copied that far.

**Tried and dropped**, on paper. Carrying the bookmarks of runs too: the log hears of a run's end only with a later change, so the same small input would pass for a retry at the standby, and be lost.

**Test.** `ReloadTest.aFollowedFileGoesOn…` (two) and `StretchTest.isCutWhereABatchEnds…`. The script counted 200 before the fix, and 100 with it.

**Cost.** The export decodes each batch once more. Behind release 0.2.0 the place is up to 10 s old until `follow --until-end` has run. A batch that is larger than one write (16 MB) is copied in two steps, and a takeover between them saves the first step's lines again.
