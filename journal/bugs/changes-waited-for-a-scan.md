# Near the cap, an open scan stopped all changes

- **Found by** an independent test of subscribers.
- **How it showed:** The first write after a scan opened touched thousands of shards, and was not applied until the scan was closed.
- **Cause:** The step had to copy the indexes that the scan held, and only scans that kept a replaced block were ended.
- **Fix:** A step copies those indexes last. If only a copy does not fit, the scans that hold that index end, and the step is tried again. At the cap, slabs give back the pages after their last cell: without that, the copies kept their room and the next write did not fit. This replaces a special case for watches.
- **Test:** `ScansGiveWayTest.aScanGivesWayToAStepThatFitsButForTheIndexesThatItHolds`.
