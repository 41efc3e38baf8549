# With an origin down, a restore counted resent increments in the wrong window

**Found by** an independent test of restores and standbys.

**How it showed.** One of three new origins was down during `restore`. A source then resent its increments, and a cap of 1 became 10, with no warning.

**Cause.** The feature gate took a silent voter for one of 0.4.1. So the backup's features stayed off, and the log's time was not held.

**Fix.** `restore` enables the backup's features before its first row, and only a node that is known to lack one holds that up. A backup of 0.4.1 and a takeover hold the time by the same test. [The design](../features-come-before-rows.md) has the rest.

**Test.** `FeatureGateTest.aSilentVoterDoesNotHoldUpARestoreOrATakeoverButAnOlderOneDoes`, `feature_matrix.py`, and the script `restore-with-an-origin-down-miscounts-resent-increments`.

**Cost.** A silent voter that proves to be older exits, and must be upgraded. A restore with an origin down can wait 5 s to hear the others.
