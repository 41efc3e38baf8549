# An idle reader read a dropped table

- **Found by** an independent test of attached readers.
- **How it showed:** It gave the dropped rows after the name was used again.
- **Cause:** The new file had a lower position, which readers took for a step back.
- **Fix:** A file says how many tables of its name were dropped before. Readers compare positions only within one count.
- **Test:** `OtherLanguagesTest.anIdleReaderLeavesADroppedTableForItsSuccessor`.
