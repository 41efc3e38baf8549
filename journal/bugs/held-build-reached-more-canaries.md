# A restart of the fleet sent a held build to other hosts

- **Found by** a test of upgrades in place.
- **How it showed:** The first subscriber to report became a canary too.
- **Cause:** A canary that had not reported yet was replaced at once.
- **Fix:** A held rollout waits for an absent canary as long as for one that does not switch. After that it is replaced as before, so the manual still says to finish held rollouts before an upgrade that stops the fleet.
- **Test:** `RolloutTest.aHeldBuildWaitsForItsCanaryToRestartButNotForEver`.
