# `write --follow` doubled or skipped a day after the rotation's compression changed

**Found by** reading, and reproduced with logrotate by an independent test of `write`.

**How it showed.** logrotate leaves the files with the old ending where they are. Once `compress` was turned on, an old plain file was saved again. Once it was turned off, an unread `.1.gz` was skipped beside a newer `.1`. A test also showed a stale file hiding a packed one that starts alike.

**Cause.** The numbers of two series were compared as one. A packed file counted as the copy of any file with its number, unless it was later and started otherwise.

**Fix.** While two files have one number, times give the order. A packed file is a file of its own if it holds other lines, whichever is later, or if it was given a time that the other file never had. One that `gzip -c` packed with the very same lines still passes for a kept copy, which it is in every respect. A finished file whose number a later one has taken no longer shows that none was removed unread, as it outlives those.

**Test.** `OldFilesTest.filesThatWereLeftBehind…`, `.aLaterFileDoesNotHide…`, `.norDoTheyShow…` and `.norOneThatStartsAlike` failed before. `.copiesThatAreKeptOrUnfinished…` is the other side. `.aFileThatWasLeftBehind…` now has the question first, as its folder is the same after two rotations that keep one file.

**Cost.** While two files have one number and different times, the packed one is unpacked once. A follower that was down through the change, with no line of its file saved, asks once for `--resume`.
