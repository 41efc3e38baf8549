# A held rollout waited for a forgotten canary

- **Found by** an independent test of builds.
- **How it showed:** `publish --hold --wait` went on waiting after `forget` of its dead canary, and the status still named that host.
- **Cause:** A held rollout takes no canary while one is away, and a forgotten one still counted as away.
- **Fix:** `forget` first drafts one successor for each such canary, from its slice, unless the build has been rejected.
- **Tried on paper:** Counting only the canaries on the roster. One that stops cleanly for a restart leaves the roster too, so a [restart would again spread the build](held-build-reached-more-canaries.md).
- **Test:** `RolloutTest.aForgottenCanaryOfAHeldBuildGetsOneSuccessor`.
- **Cost:** If the canary left cleanly for good, or the rollout was paused or no other host reported at the `forget`, the operator must still resume or roll back.
