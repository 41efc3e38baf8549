# A bookmark jumped over lines, or back

**Found by** independent tests of backups and of `write`.

**How it showed.** A `write --follow` that lived through a restore had 1 of 101 lines in the table, and an idle one never sent its lost lines. A long `write` exited with 0 and nothing saved. Two runs of one input that began together saved 162,342 of 120,000 increments.

**Cause.** A write was matched to its bookmark by number alone, and an unknown name accepts a range of numbers. `Run` took an unknown bookmark for a finished one. An idle follower never asked.

**Fix.** A write carries the hash of the note that it follows, or of "none". Only the note `FINISHED` means finished. An answer gives the highest forgotten number, which tells a bookmark that a restore lost from one that was pushed out: the first is sent again from its start, and the second is a question. An idle follower reads its bookmark every 2 s.

**Tried and dropped.** Going by a change of the log id was weighed: old copies of disks keep the id.

**Test.** `BookmarksTest`, and `TailTest.theBeginningIsKnown…`. The four scripts failed on 0.2.0 and now hold.

**Cost.** Bookmarked writes are format 2, so `write` needs origins of this release. An idle follower costs a Raft entry every 2 s. One whose first files are gone, or more than four back, asks after such a restore.
