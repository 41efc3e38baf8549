# A kept veto outlasted its cause

**Found by:** An independent reading of [the fix that keeps vetoes](restart-forgot-a-veto.md). Both faults were then shown on real processes.

**How it showed:** A review hung for a minute on the live version, and no restart made its host take that version.
And after the origins had gone back to old copies, a host halted the rollout of a good build, unasked, because it had the number of one that it had vetoed.

**Cause:** Every veto went to the disk, by number alone.

**Fix:** A review that runs out of time or heap ends in `NoVerdictException`, which is a veto only in that process.
`Admission` forgets the vetoes of versions that the origins have lost, by the rule that `VersionWatch` has for the served one.

**Test:** `ReviewThreadsTest`, `RestartStoriesTest.aReviewThatCameToNoVerdict…` and `LostVetoTest`.
`ServedNoteTest` now reads a file that release 0.2.0 wrote. The test on that release's whole folder has its origins up, so it would pass with an unreadable note.

**Left:** A host that is away until the number is taken again still refuses that build. Its snapshot cannot tell the two apart, as the origins cut fresh ones.

**Closed in 0.4.0,** where a version is known by [the point of its commit](../histories.md).
