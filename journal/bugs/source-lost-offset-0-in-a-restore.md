# A source lost its offset 0 in a restore

**Found by:** An independent test of backups.

**How it showed:** A source began after the backup and had saved only offset 0. Its next write, with `"after": 0`, was accepted,
so it never sent that record again.

**Cause:** A new source could start from -1 or 0.

**Fix:** In a log that took over from another, a new source starts only from -1.

**Tried and dropped**, on paper: taking `"after": 0` from a feed whose offsets start at 1, as release 0.2.0 did. After a restore of a backup that lacks the
source, such a feed sends 0 to 1, then 1 to 2. So does a feed that has lost its offset 0. The first must be taken and the second refused, and neither
the request nor the backup differs. Taking it once a refusal has gone out loses offset 0 whenever that answer is lost or overtaken. Only a surviving
subscriber could know, and the origins cannot count on one.

**Test:** `AdmissionTest.aSourceThatARestoredLogLacks…`, which fails without the fix. The script holds.

**Cost:** There, a feed whose offsets start at 1 gets one `wrong_offset`, which tells it to go on from -1.
