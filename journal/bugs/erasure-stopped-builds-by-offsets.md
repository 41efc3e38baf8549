# One erasure stopped every later build by offsets

**Found by:** An independent test of the manual.

**How it showed:** After one direct `erase`, every build stamped with offsets alone was refused with `log_gone` once the retention
had passed.

**Cause:** The erasure counted as a change with no source that each build needed from the log, though the list of erased keys
covers it.

**Fix:** A write of only `erase` and `unerase` does not count on that axis. An erasure that was lifted is in no such list, so
while the log has one, a build by offsets is rolled from the log's start.

**Test:** `PipelinesPageTest` runs the manual's jobs on a cluster that has dropped its log and had an erasure, and failed without
the fix. `ErasedRowsTest` has the lifted one. Both scripts hold.

**Cost:** An erasure that release 0.2.0 saved still counts: such a cluster needs a `position` at or past it in its stamps.
