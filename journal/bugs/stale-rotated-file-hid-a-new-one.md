# A stale rotated file hid a new one from `write --follow`

**Found by** an independent test of the write command.

**How it showed.** logrotate was switched from gzip to xz, or from no compression to gzip, and left its old files in place. A follower that was down through a rotation skipped a day in silence.

**Cause.** A packed file was taken for the unfinished copy or the checksum of any file with its number.

**Fix.** A later file with a compressor's ending counts as a file of its own if it starts with other bytes. One that cannot be read counts once its compressor has finished it, and is then asked about (`Companions`).

**Test.** `OldFilesTest.aFileThatWasLeftBehind…` and `.norOneThatCannotBeRead`. `.copiesThatAreKeptOrUnfinished…` is the other side.

**Cost.** While a file and a later gzip file have one number, each look reads the start of both.
