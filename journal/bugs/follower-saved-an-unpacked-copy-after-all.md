# `write --follow` still saved an unpacked old file again

**Found by** an independent attempt to break the first fix for unpacked files.

**How it showed.** After `zcat` of the oldest archive, the next rotation removed that, and the copy was saved as new. After `gunzip -k`, the follower stopped at the next rotation, or doubled the file if that rotation was idle.

**Cause.** A match was forgotten with its original. And only a plain file with a later time was compared, while `gunzip` keeps the time.

**Fix.** A match lasts as long as the copy. A plain file with its archive's time and lines is a copy if it was born later. A follower that never saw the original asks about a plain file whose number no rotation can have given it.

**Test.** `OldFilesTest.norOnceItsOriginalIsRemoved` and `.norOneThatHasKeptItsTime`. All four cases failed before, and both scripts hold.

**Cost.** None. Telling `gunzip -k` from `gzip -k` needs a file system that keeps times of birth.
