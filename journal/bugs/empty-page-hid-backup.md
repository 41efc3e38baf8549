# An empty first page hid a backup

- **Found by** an independent test of what the product assumes of other systems.
- **How it showed:** `restore` said that there was no folder.
- **Cause:** Only one page was read.
- **Fix:** Pages are read until an entry or the end.
- **Test:** `BrokenAnswersTest.findsAFolderBehindAnEmptyPage`.
