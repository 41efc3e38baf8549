# A build without its last part was published

- **Found by** an independent test of builds.
- **How it showed:** A folder lost the last of its eight parts. The build passed every check, and an eighth of the rows left the table.
- **Cause:** A lost last part leaves no gap in the names, and the size check allows 30%.
- **Fix:** A version records how many files its job wrote. A whole build with no row count is refused if it has fewer files than the last, and has lost at least half of their share of the rows. A short last file shows that parts of a fixed size are whole; the first form of the rule refused those, as an independent test of it found.
- **Test:** `LostPartTest`, of which two cases failed without the fix. The other four are right builds, which pass. `NumberedPartsTest` keeps the case with no trace as an expected failure.
- **Cost:** A job whose table really shrinks, into fewer files, must give its row count. The first build after an upgrade, a restore or a failover has nothing to compare with.
