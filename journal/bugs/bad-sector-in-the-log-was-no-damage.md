# A bad sector in the log was never taken for damage

- **Found by** an independent test of failing disks.
- **How it showed:** A lone origin wrote no fresh snapshot, and lost its table at the next restart. With the sector in the open file, an origin exited at every start.
- **Cause:** A read error was blamed on the whole disk, and the next good write cleared it. No gap was made, so nothing was fetched or cut.
- **Fix:** `Disk.readUnlessBad` calls it damage if a read fails both before and after a write that succeeds. The log and the high-water mark are read that way.
- **Test:** `SegmentsTest.aBadSectorBecomesAGapAtTheStartAndInTheScrub`, which also shows that nothing is cut when the whole disk fails.
