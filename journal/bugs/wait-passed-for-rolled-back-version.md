# `publish --wait` passed for a version that was rolled back

- **Found by** an independent test of the manual's jobs.
- **How it showed:** A rerun with the same id said that every subscriber served the version, and exited with 0.
- **Cause:** Any later version counted as this one.
- **Fix:** The rollout's status names the rollback that left the version, and is not done.
- **Test:** `RolloutTest.aVersionIsNotOutWhileItIsRolledBack`.
