# Near its cap, a host stayed stale or lost its table to a veto

**Found by:** Reading [earlier fixes](table-without-a-log-never-gave-way.md). Both faults were then shown in stories and on real processes.

**How it showed:** A sidecar at 85% of its cap was frozen past the log's retention while its rows were rewritten. It stayed stale until it was restarted.
And a host that had filled its cap dropped its table for a bad build, vetoed that, and had none from then on: the rollback did not fit either.

**Cause:** Dropping the rows could not be undone for sure, so a serving host did it only if the forecast left a tenth of the cap free. Yet it did so for a version that it might veto.
What brought a table back was the repair of rot. That needed a checkpoint that nothing had made sure of, and 64 KiB more than a full table leaves.

**Fix:** `WayBack`. Before a drop that may fail, the host makes sure of a checkpoint and the log since, and keeps its rows if its disk cannot hold them.
After a veto or an overflow it loads that checkpoint first, up to the whole cap. So a table whose log is gone can try any snapshot that has a chance, and after an overflow only a smaller one.

**Wrong guess:** That only a host with no checkpoint was at risk. The full host had one.

**Test:** In `AdmissionStoriesTest`, `…ASnapshotThatNearlyFillsTheCap`, `aSnapshotThatJustFailsToFit…`, `aHostThatHasFilledItsCapEndsOnItsOwn…` and `aHostWhoseDiskCannotKeep…` failed before.
`aHostWithNoCheckpointOfItsVersion…` shows that a mended disk lets it go on. Both cases on real processes now hold.

**Cost:** A veto or an overflow means two loads without reads. A host with no checkpoint first writes one, at about 40 s for each GB.
While its disk is full or broken, such a host stays stale and says so, where one with a review used to risk its table.
The way back has [no slack](full-checkpoint-did-not-fit-again.md), so a row in pages or a new name can take it a few kilobytes past the cap.
