# `write --follow` skipped a removed file without a word

**Found by** an independent test of upgrades, as a lead from reading.

**How it showed.** The bookmark stood at line 0. While nothing followed, that file got a line, was rotated twice and was removed. The follower saved the later files and said nothing. With a bookmark of 0.2.0 it asked already.

**Cause.** Any file fits a mark at line 0, so the one rotated file that was left counted as the copy of the removed one.

**Fix.** It asks if the original is gone, the supposed copy is not compressed, and no finished file is left.

**Tried and dropped.** Asking about a compressed one too was weighed: one ordinary rotation with gzip looks just the same. So that case still passes unnoticed.

**Test.** `TailTest.aFileThatWasRemovedBeforeItsFirstLineWasSavedIsAskedAbout`, which fails without the fix.

**Cost.** A rotation that copies a file and then replaces it is asked about, if nothing followed and no line of it was saved.
