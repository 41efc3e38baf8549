# A moved table lost its past when the origins' disks were small

**Found by:** An independent test of table servers, and a review of the code.

**How it showed:** After `table place`, a read of half a minute ago got `time_not_kept`, and so did `revert`. The servers had ample room.

**Cause:** `PastKeeper` was told only whether the table had been created placed, so it went by the origins' disks, which hold none of it.

**Fix:** It asks `MovableRows.isPlaced` each time, as the other callers in the server now do.

**Test:** `ArchitectureTest.noRuleAsksWhetherATableWasCreatedPlaced`. The story itself needs a small disk, and so root.

**Cost:** None.
