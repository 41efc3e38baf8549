# The seventeenth name of an origin stopped the cluster for good

- **Found by** an independent test of the origins.
- **How it showed:** After 14 replacements every origin exited at a committed proof, and again at each start.
- **Cause:** Origins kept the clock of every member that they had heard. A moment could be written with any number, but read with only 16.
- **Fix:** They keep the 15 that were heard last. An entry may have any number, so such a journal opens again.
- **Test:** `MemberClocksTest`.
