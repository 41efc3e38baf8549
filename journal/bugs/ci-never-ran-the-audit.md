# CI never ran the audit

**Found by** a review of the tests against the promises.

**How it showed:** No test in CI cut a disk's power under real processes, so a missing `fsync` could land unseen.

**Cause:** The audit needs root and about 6 cores, and had been left to be run by hand.

**Fix:** `.ci/run` plays `power` with seed 1. Before it was added, that run passed 7 times of 7 on four cores of a busy machine. On three cores an earlier build had passed once in two, as its publishes starved.

**Test:** The run itself. It fails if no power cut loses an unsynced write, or if a fault that is planted in its record goes unnoticed.

**Cost:** CI takes about 3 minutes more, and needs root or `sudo`.
