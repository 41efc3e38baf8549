# A source lost its offset 0 in a restore

**Found by:** An independent test of backups.

**How it showed:** A source began after the backup and had saved only offset 0. Its next write, with `"after": 0`, was accepted,
so it never sent that record again.

**Cause:** A new source could start from -1 or 0.

**Fix:** In a log that took over from another, a new source starts only from -1.

**Test:** `AdmissionTest.aSourceThatARestoredLogLacks…`, which fails without the fix. The script holds.

**Cost:** There, a feed whose offsets start at 1 gets one `wrong_offset`, which tells it to go on from -1.
