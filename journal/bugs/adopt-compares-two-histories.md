# `adopt` compared positions of two histories

**Found by** an independent test of the operator's tools.

**How it showed.** After a going back to old copies, a backup of the abandoned history was restored. `adopt` said that no changes would be given up, and ten were. It subtracts positions whenever the log id is equal.

**Cause.** Going back to old copies keeps the log id and is marked nowhere.

**Fix**, in 0.4.0. [Backups name their history](../points-in-backups.md).

**Test.** `known-issues/src/test/old-copies/adopt-compares-two-histories.py` now holds.
