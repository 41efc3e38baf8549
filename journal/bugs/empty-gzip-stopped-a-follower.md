# One empty gzipped file stopped a follower that was far behind

- **Found by** an independent test of the connectors.
- **How it showed:** After 17 rotations it saved a dozen files, and then exited at every start.
- **Cause:** The 20 bytes of an empty gzip counted as waiting lines, and held the horizon back.
- **Fix:** One function says which files have lines.
- **Test:** `LayoutsTest.anEmptyCompressedFileDoesNotHoldUpALongBacklog`.
