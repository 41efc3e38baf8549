# After a restore, another's cut at position 0 vouched for a build

**Found by** a lead that was left from the fixes to stamps.

**How it showed.** In a restored cluster with a cut at position 0, a build whose stamp had offsets and a `log_id`, but no position, was published with no question about the direct writes from before the restore.

**Cause.** Position 0 is a stamp's default. With a `log_id`, it counted as a cut whenever anyone held one there.

**Fix.** At position 0 the stamp must have the `log_id` and the `chain`, which only `cut` gives.

**Tried and dropped.** Nothing.

**Test.** `BackupTest.aCutAtPositionZero…`, which failed before the fix.

**Cost.** None.
