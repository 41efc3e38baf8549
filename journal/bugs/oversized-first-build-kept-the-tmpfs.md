# A first build that was too large kept the tmpfs for good

- **Found by** an independent test of agents.
- **How it showed:** A table of 1 MB was left with a file of 52 of 64 MiB, and its neighbour could take no build.
- **Cause:** A failed load swells the new file, which later loads use again. Only a table that has rows leaves room to move out of its file.
- **Fix:** No reader has had such a file, so its unused end is cut off just before it is shown.
- **Test:** `SharedRoomTest.aFirstBuildThatIsTooLargeGivesItsRoomBackOnceAnotherIsServed`.
- **Cost:** The table keeps that room until it gets a version that fits.
