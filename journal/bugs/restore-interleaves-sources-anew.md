# After a restore, sources interleave anew (a suspicion; no fix is possible)

**Found by:** An independent test of the manual's procedures, once.

**How it showed:** A topic had gained a partition since the backup. After the restore 9 of 19,589 rows ended unlike the fleet's. Each of those keys had
moved between partitions. It was not run again.

**Cause:** Kafka orders records within a partition only. The order between partitions was decided by the lost log, and is kept nowhere else.

**Fix:** None. Every record is applied once, in its partition's order, which is all that the first reading promised too. A backup of the furthest
subscriber keeps the old order up to its position, and the procedure takes that first. The manual now says so.

**Tried and dropped:** Merging by the records' timestamps was considered. The first reading did not go by them, so it would not give the same order.

**Test:** None: two legal orders differ.

**Cost:** None.
