# After the upgrade, `write --follow` saved a rotated file again

**Found by:** An independent test of upgrades.

**How it showed:** Release 0.2.0 stood at line 0 of an empty file, beside a rotated one with the same time or a later one. The new follower read that from its first line: 1,000 of 1,000 increments counted twice.

**Cause:** A note of 0.2.0 names no finished file, and any file fits a mark at its first line. The guard against that compares with finished files only.

**Fix:** With such a note it stops and asks about a rotated file that is no older.

**Tried and dropped:** Nothing.

**Test:** `TailTest.aNoteOfTheFormerReleaseAtTheFirstLine…`.

**Cost:** One question, also if that file is really new.
