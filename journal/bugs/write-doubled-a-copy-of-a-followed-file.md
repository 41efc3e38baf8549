# `write` doubled a followed file that came as a copy, a hard link or a pipe

**Found by** reading, as what [an earlier fix](write-and-its-follower-doubled-each-others-lines.md) had left.

**How it showed.** Three followed increments counted six once a copy of the file was written.

**Cause.** A follower was found only by its path.

**Fix.** Before it saves them, a follower lists its files' starts at the origins (`Openings`). `write` looks its input up there, and so does a follower at its first start. A pipe is recorded, so that it can be compared as a file is. An independent test got three copies past the first form of this: one with no increment in its first piece, one whose first line another feed had too, and one that came to a follower of an empty file. Those are now found.

**What cannot be fixed.** A followed file has three equal lines, and they come through a pipe. From `cat` they must be refused, and from a script that adds 3 to that counter they must be saved; the bytes are the same. The same holds for the last lines of a file, from `tail`: any line of a feed may be some script's next command. So only a start counts, and only one that is too varied to recur by chance, or that is exactly what was saved.

**Tried and dropped**, on paper. Opening the followed file to compare fails on another machine. The first line alone would refuse the next file of any job that counts a total first.

**Test.** `WriteAndFollowTest`: `aCopyOfAFollowedFile…`, which was expected to fail, `norIsAHardLink…`, `norACopyThatIs…` and `norOneWithLateIncrements…`. `inputThatOnlyStartsLike…` is the other side. Two are expected to fail, for what is left.

**Cost.** Up to 256 bookmarks. A follower makes two requests for each doubling of a file's size, and a `write` with increments a few more. A pipe takes its size in temporary space once more. A followed folder that is moved needs `--again` or a `--name` at its new path.
