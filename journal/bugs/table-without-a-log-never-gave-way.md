# A subscriber that had lost its log never loaded the snapshot

**Found by:** An independent test of subscribers.

**How it showed:** A subscriber at 65% of its cap was down for longer than the log's retention, while its rows were rewritten at the same size. It never got ready, though it did on an empty folder.
In the simulator, one that was only cut off stayed behind for good, and so did one that was to adopt a table with other rows.

**Cause:** The snapshot did not fit beside the old rows, and those were dropped only if they had filled the cap or rotted whole.

**Fix:** A table that can take no more changes, as its log is gone or the origins have another, gives way to a snapshot that has failed to fit beside it. A host that serves does so only if the snapshot should fit, and in its turn.

**Test:** `AdmissionStoriesTest.aTableWhoseLogIsGoneGivesWay…` and `aTableOfAFormerLogGivesWay…`, which failed before. `aTableWhoseLogIsGoneIsKept…` shows the other side. The finder's script holds, also with a pause for the stop.

**Cost:** Such a host refuses reads while it loads, where it used to give stale ones. If it then vetoes the version, it is unready until the next.
A table that still follows the log is kept, even if the live version fits only in its place: the host shows as outdated, and says why.
