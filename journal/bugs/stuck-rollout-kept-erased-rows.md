# A stuck rollout kept erased rows

- **Found by** an independent test of backups and erasure.
- **How it showed:** A rollout waited for a canary, and an erased row was in every log 26 hours later.
- **Cause:** A rollout that was neither held nor paused kept the log for its deltas, with no limit.
- **Fix:** The leader drops such a delta once an erasure after it is older than the retention and 12 hours. It uses the command for a lost delta, which release 0.4.0 knows.
- **Test:** `RetentionTest.aRolloutThatWaitsForACanary…`.
- **Cost:** Hosts then take that version's snapshot.
