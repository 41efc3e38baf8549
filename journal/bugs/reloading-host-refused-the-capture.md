# `adopt --dry-run` named a reloading host, which refused the capture (partly open)

**Found by** an independent test of reloads.

**How it showed.** A host that had failed and awaited `adopt` was named as the furthest. Its `capture()` threw, though it may have had the last copy of the table.

**Cause.** Scans were pinned by the table's writer, which had ended.

**Fix.** Once the loops have ended, the caller pins the stopped table itself, if the table and what is known of it are at the end of a step.

**Still open.** A failure in the middle of a write leaves newest images that are of no whole state, and a scan reads those. It is refused.

**Test.** `StoppedCaptureTest.aReloadingHostGives…` failed, and passes. `.soDoesOneThatFailedInTheMiddle…` is expected to fail.

**Cost.** None.
