# `write --follow` still skipped a removed file without a word

**Found by** an independent test of the first fix, in `follower-skipped-a-removed-file.md`.

**How it showed.** The bookmark stood at line 0 of an empty file. While nothing followed, that file got lines and was rotated until it was removed. The follower saved the later files and said nothing: with rename, `copytruncate` or gzip and two files kept, and with `copytruncate` and one.

**Cause.** The question about several new rotated files was asked only once a file had been finished. And a new file in a new folder was noted with no time of birth, since Java gives the last change where there is none and the two were equal. The next file to get its inode then passed for it.

**Fix.** The question is also asked at line 0 of the first file. Whether the file system keeps times of birth is also learnt from the folders above, on the same device.

**Left open then**, and taken up in `follower-trusted-the-oldest-file-left.md`. With one rotated file left, compressed or from `copytruncate`, the folder is as after one ordinary rotation, which must go on. And a first file whose saved lines are all alike is taken for a later file that starts with them.

**Tried and dropped.** Asking in that last case too. It stopped `aFileThatIsPutBackWithANewTimeKeepsItsTurn`, where nothing is missing, and there was no time to find a rule that tells the two apart.

**Test.** `TailTest.soIsOneThatLeavesSeveralCopies` and `aNewFileInANewFolderIsToldFromALaterOneWithItsInode`; `oneRotationBeforeAnyLineWasSavedIsNoQuestion` for the other side. The open cases are marked `@ExpectedToFail` there.

**Cost.** A follower that has saved nothing yet, and misses two rotations that copy or compress, asks even if no file was removed. The random test of ordinary rotations does not allow for that: its default 72 seeds pass, but of 250, seed 123 fails on a needless question.
