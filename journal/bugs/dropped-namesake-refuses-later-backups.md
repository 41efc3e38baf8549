# A dropped table refuses later backups of its name

**Found by** an independent test of restores, with `dropped-namesake-refuses-an-unrelated-backup` and `dropped-ancestor-refuses-the-newest-backup`.

**How it showed.** Once a restored table has erased a key and been dropped, the newest backup of an unrelated table of that name is refused, and so is one of its own descendant. The fix for a dropped table two restores away brought this.

**Cause.** `Namesakes.mayBeKin` is true of every seeded `LastErasure`, even one from before the backup's log began, and those are kept for good.

**Fix.** Open, and not attempted. The fix that brought it stays, as the old bug brought erased users back. Try passing over a drop that the backup's own cluster had already noted.
