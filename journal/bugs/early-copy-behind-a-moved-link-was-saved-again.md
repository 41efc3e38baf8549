# An early copy behind a moved link was saved again

- **Found by** an independent test of the latest fixes.
- **How it showed:** A folder was copied, one more line came, and the link moved. The follower saved the whole copy without asking.
- **Cause:** A file counted as a copy only if it had all the saved lines.
- **Fix:** Behind a moved link, the same first line is enough for a question. `--resume` goes on after the lines that both files share. It is refused if the old file is gone or its first line recurs.
- **Test:** `WriteAndFollowTest.aCopyFromBeforeTheOldFilesLastLineIsAQuestion`.
- **Cost:** A feed whose files all start with the same line takes an answer whenever its link moves.
