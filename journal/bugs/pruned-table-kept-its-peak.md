# A table that a build had pruned still needed the memory of its peak

**Found by** an independent test of the operator's daily work.

**How it showed.** Writes took hosts to their memory cap, and the nightly build pruned the table to a quarter of it. No host got current, nor did a new one. So it was after a rollback, once every origin that saw the table shrink had been replaced.

**Cause.** The version was stored as the old snapshot, the log and a delta, so loading it replayed the peak. Only a shrinking by changes made a snapshot due, and only the origins that saw it knew of it.

**Fix.** A delta that takes a quarter off its base makes a snapshot due too. An origin with no record takes it that a peak came before the first snapshot that it served.

**Tests.** `StoredChainsTest.aBuildThatPrunesTheTableGetsASnapshotOfItsOwnSize`, and `LastShrinkingTest`.

**Cost.** One more snapshot after such a build, and at most one needless one after a rollback.
