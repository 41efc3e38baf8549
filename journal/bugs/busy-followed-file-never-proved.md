# A busy followed file made reads call themselves stale

**Found by.** An independent test of the changes to `write`.

**How it showed.** A producer appended 2,000 lines a second through a 4 KiB buffer. The finder saw reads say up to 15 s. My run said 4.2 s, which is within the script's limit, at a real lag of at most 146 ms.

**Cause.** The follower proved only after saving up to the file's last byte, or finding nothing new. A busy file nearly always ends inside a line. A producer that went on writing to a renamed file had the same effect.

**Fix.** It proves once it has saved every whole line, and the later files hold nothing unsaved. The script then said at most 235 ms.

**Test.** `TailTest.aBusyFileIsLevel…` and `.aBusyRenamedFileIsLevel…` failed without the fix. `.aFileWithMoreThanOnePieceLeftIsNotLevel` is the other side.

**Cost.** None known.
