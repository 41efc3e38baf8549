# An answer about the old file skipped lines of the new one

- **Found by** an independent test of the latest fixes.
- **How it showed:** A link moved and the old folder was removed. `--resume`, given to go on without the old file, also skipped 500 lines of a new file that only looked alike.
- **Cause:** One flag decided two things, and only one had been asked.
- **Fix:** The question about the old file ends with the one about the new file, which says what each flag reads. A flag counts only once that whole question has been asked.
- **Test:** `WriteAndFollowTest.noFlagSkipsLinesOfTheNewFileBeforeThatWasAsked`.
- **Cost:** The operator must say whether the file is a copy, as a copy and a new file can have the same bytes. The finder's script always answers `--resume`, which says that it is one, so it holds only with `--again`.
