# On a placed table, an hourly build took tags out of the next nightly build

**Found by:** An independent check of clients' records under load.

**How it showed:** A tag had expired and was not yet swept. An hourly build touched its row, and the nightly build, whose job was running, set the tag anew.
The new version lacked the tag in about 430 of 500 rows, with no warning.

**Cause:** A table server has only its own groups' changes, so its log asks the origin for the time of a position. `SiftedLog` wrapped that log and did not pass `timeAt` on.
The interface's default then read the server's excerpt, found no change there, and gave 0. At time 0 nothing has expired, so the hourly build seemed to have removed the tag.
No test saw it because the tests' servers shared the origin's whole log.

**Fix:** `Log.timeAt` has no default. `Log.readTime` throws if the change is not there, and `SiftedLog` passes on every question. The tests' servers now get excerpts, as real ones do.

**Test:** `HourlyEditsTest.aServerKnowsThatATagHadExpiredAtTheCut`, which failed in all four cases without the fix.

**Cost:** One question to the origin for each share and position.
