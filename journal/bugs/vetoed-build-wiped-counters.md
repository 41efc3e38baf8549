# A vetoed build wiped the counters of the next

- **Found by** an independent test of publishing.
- **How it showed:** Counters of 1,003 became 3.
- **Cause:** A counter that a build had in part was copied from the newest version.
- **Fix:** `Counter` works the value out from the build and the log. The live version says only where the window opened.
- **Test:** `ExpiringBuildsTest.aBadBuildsCounterDoesNotPassToTheNext`.
