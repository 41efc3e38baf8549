# A standby refuses its primary's newest backup

**Found by** an independent test of restores and rollbacks. Its script is `standby-refuses-its-primarys-newest-backup`.

**How it showed.** `restore --as` on a standby is refused for an erasure that the backup has. The fix for restores beside a live table brought this.

**Cause.** The standby's `LastErasure` is a position in its own log, which no backup of the primary can match, even for a copied erasure.

**Fix.** Open, and not attempted. The fix that brought it stays, as the old bug brought erased users back.
