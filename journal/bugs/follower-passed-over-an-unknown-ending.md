# `write --follow` skipped a rotated file that was packed as `.lz4`

**Found by** an independent test of the clients and connectors, with logrotate.

**How it showed.** The follower missed one rotation. That file's 100 lines were never saved, and it ran on.

**Cause.** Only five endings counted as packing. A file with any other was not listed.

**Fix.** Any ending after a rotated name counts, but for an editor's backup. Only `.gz` is read, and another is a question unless a readable file has the same number or date.

**Test.** `TailTest.aRotatedFileWithAnyUnknownEnding…`, and `.aChecksumBeside…` for the other side.

**Cost.** A checksum or marker that outlives its rotated file can be asked about.
