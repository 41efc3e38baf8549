# A damaged oldest log file could be swept on every origin

**Found by** an independent reading of the origins' code.

**How it showed.** Only in the test below. While the leader lacked its oldest file, it gave the start of the next as the end of what had outlived the retention.

**Cause.** `Segments.positionAt` took all before its first file for old.

**Fix.** It gives only a position that follows a batch that it has seen to be old.

**Test.** `SegmentsTest.aMissingStartIsNotTakenForOld`. With the fix taken out, it fails.

**Cost.** None.
