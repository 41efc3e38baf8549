# No list satisfies a restore after a drop

**Found by** an independent test of restores and rollbacks. Its script is `no-list-satisfies-a-restore-after-a-drop`.

**How it showed.** After a drop, a restore with `--erasures` and one more erasure, both the older and the newest list are refused. The fix for restores of dropped tables brought this.

**Cause.** `Survivors.isIn` knows how far the restored backup went in the former log, but not how far its list went. The drop's `LastErasure` is kept for good.

**Fix.** Open, and not attempted. The fix that brought it stays, as the old bug brought erased users back.
