# The way back from an upgrade left out the bookmarks of loads

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** A retry on the old cluster saved every line again.
- **Cause:** Only the places of followed files were sent back.
- **Fix:** `LoadsBack` sends those of named loads. Release 0.3.0 names a bookmark by a hash of the input and the name, which the cluster does not have. Behind that release the command counts the loads and exits with 1.
- **Test:** `StandbyTakeoverTest.aLoadThatWentBackIsNotSavedAgainAndMayGoOnThere`.
