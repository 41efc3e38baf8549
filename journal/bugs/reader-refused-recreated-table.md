# Readers refused a table that was created again

- **Found by** an independent test of attached readers.
- **How it showed:** They were not ready until its feed had caught up.
- **Cause:** The new file had a lower position, which readers took for a step back.
- **Fix:** A file says how many tables of its name were dropped before. Readers compare positions only within one count.
- **Test:** `OtherLanguagesTest.anIdleReaderLeavesADroppedTableForItsSuccessor`.
