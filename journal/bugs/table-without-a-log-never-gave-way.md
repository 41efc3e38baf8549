# A subscriber that had lost its log never loaded the snapshot

**Found by:** An independent test of subscribers.

**How it showed:** A subscriber at 65% of its cap was down for longer than the log's retention, while its rows were rewritten at the same size. It never got ready, though it did on an empty folder.
In the simulator, one that was only cut off stayed behind for good, and so did one that was to adopt a table with other rows.

**Cause:** The snapshot did not fit beside the old rows, and those were dropped only if they had filled the cap or rotted whole.

**Fix:** A table whose log is gone gives way to a snapshot that has failed to fit beside it. A host that serves does so only if the snapshot should fit, and in its turn.

**Tried and dropped:** An independent test of the first fix broke two parts of it.

- Taking a snapshot with no more text than the table as sure to fit. A host gave up its rows for many small ones that did not.
- Giving way at an adoption. A host was left with nothing, as the adopted table had outgrown the cap since its snapshot. Letting it serve as far as its cap allowed broke the simulator's check that an adopted state is recent.

**Still open:** An adoption that fits only in the old table's place. `aTableOfAFormerLogGivesWay…` is expected to fail.

**Test:** `AdmissionStoriesTest.aTableWhoseLogIsGoneGivesWay…`, which failed before. The three `aTable…IsKept…` tests show the other side. The finder's script holds, also with a pause for the stop.

**Cost:** Such a host refuses reads while it loads, where it used to give stale ones, and may then veto the version.
A [later fix](no-way-back-near-the-cap.md) brings the table back after that, and lifts the limit of 90% of the cap that this one had.
A table that still follows the log is kept, even if the live version fits only in its place.
