# A restart of the fleet sent a held build to other hosts

- **Found by** a test of upgrades in place.
- **How it showed:** The first subscriber to report became a canary too.
- **Cause:** A canary that had not reported yet was replaced at once.
- **Fix:** A held rollout takes no further canary while one is away or loading, and its status names that one. A first fix waited for only ten wave intervals, which a slow upgrade outlasts.
- **Cost:** If the only canary never returns, the operator must resume or roll back.
- **Test:** `RolloutTest.aHeldBuildWaitsForItsCanaryUntilItIsResumed`.
