# A lagging feed's write that races an erasure brings the user back

**Found by:** An independent test of erasures and restrictions. Release 0.5.0 has it too.

**How it shows:** A feed is 3 s behind, and its old record is on its way while the key is erased. The log has the `erase`, and then the old `put`. Nothing is set aside, and the row stays. That happened for 16 of 150 erasures when aimed, and 4 of 166 when not.

**Cause:** `BacklogScreen` judges a write at the door, by the erasures that have been applied. One that is saved between the screening and the write is never compared with it.

**Fix:** None yet, and none was tried. The write could carry the last erasure that it was screened against, and the leader could send it round again if a later one has any of its keys. Comparing only the positions would starve a backlog under a steady stream of erasures.

**Test:** `backlog-races-an-erasure.py` is expected to fail.
