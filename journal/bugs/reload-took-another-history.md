# A reload took another history once the log was gone

**Found by** an independent test of subscribers, as a lead from reading.

**How it showed.** A subscriber failed and lost its folder. The origins returned from old copies, and dropped their log past its position. Its reload showed their table with no `adopt`.

**Cause.** The reload compared chains at its last position, and took a batch that it could not fetch for a match.

**Fix.** It then compares [the origins' starts](absent-subscriber-followed-old-copies.md), which it keeps in memory. With no cursors it goes on only if the log is dropped, and not after any failed read.

**Tried and dropped.** Nothing.

**Test.** `SubscriberReloadTest.itTellsAnotherHistoryFromItsOwnOnceTheLogIsGone`. Its forked case failed before the fix.

**Cost.** As there, it is not noticed after 256 further starts, or with no cursors.
