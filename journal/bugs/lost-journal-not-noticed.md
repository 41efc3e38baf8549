# An origin did not notice that its journal was lost or cut short

**Found by** an independent test of the origins. The short journal was known from the manual.

**How it showed.** A lone origin that had been idle for its retention lost `journal/`. It began a new log, and deleted the only copy of its table.

**Cause.** The only evidence was the end of `log/`, which trails by half a second, knows of no command, and is empty after an idle retention.

**Fix.** `member/high-water` holds the log id and the last entry that was more than a tick. An origin applies nothing of another log, and does not lead with less. A lone origin syncs the mark before it answers.
A folder of an earlier release is known by the log id in its tables.

**Test.** `HighWaterTest`. It fails with the fix taken out. `ReleasedOriginTest.aFolderWithNoMark…` has a folder of release 0.2.0.
The case that showed it, on real processes, failed before the fix and holds with it.

**Cost.** A lone origin syncs twice for each write or command. One with peers syncs the mark up to ten times a second, off the path of writes. A folder that is reused for a new cluster must now be emptied whole.
