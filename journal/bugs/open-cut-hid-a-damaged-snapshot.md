# While a job held a cut, the scrub missed a damaged index or a missing file

- **Found by** an independent test of failing disks.
- **How it showed:** After `cut --stamp`, a bit of the live snapshot's index flipped on a lone origin. `check` said OK, and the next restart lost the table.
- **Cause:** The cut kept the files open, so the scrub read through the old descriptor and the offsets in memory.
- **Fix:** Each pass opens the files by name. It writes the index and the manifest again from memory, and a deleted file of chunks from its open descriptor.
- **Test:** `DiskTest.filesThatAreHeldOpenAreMendedByName`.
- **Cost:** One more descriptor for each scrubbed manifest that is in use. Reads of a manifest wait while its deleted file is copied back.
