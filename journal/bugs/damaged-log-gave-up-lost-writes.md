# One damaged byte gave up lost writes

- **Found by** an independent test of recoveries.
- **How it showed:** The origins went back to old disks. A host with a gap in its log followed them, and deleted the only copy of later writes.
- **Cause:** Its table stopped before the fork, and only the table's history was compared.
- **Fix:** The history of the log on its disk counts too. It keeps the files and is `cut_off` until `adopt`.
- **Test:** `InnerGapStoriesTest.aGapThatEndsPastTheForkCannotBeFilledSoItKeepsItsLogUntilItAdopts`.
- **First attempt:** It passed with a missing file, but not with damage found while reading: the host still took the origins' batches for its own.
- **Cost:** Such a host serves the state before the gap until `adopt`. No command reads the log after the gap.
