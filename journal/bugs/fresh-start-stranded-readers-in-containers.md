# Starting afresh left readers in containers on the old table

- **Found by** two independent tests of the manual.
- **How it showed:** A bidder went on reading a row that was erased later.
- **Cause:** The manual said to delete the directory, and a mount keeps the deleted one.
- **Fix:** The manual says to empty it. A reader whose path leads into a deleted directory is not ready.
- **Test:** `OtherLanguagesTest.itLetsGoOfAFileWhoseDeletedFolderItsPathStillLeadsTo`.
