# Writes during a rollout took a table to 183% of its limit

**Found by** an independent test of limits.

**How it showed.** A held build and a writer each used the same room: 7.3 MB under a limit of 4.

**Cause.** Writes were measured against the live version alone.

**Fix.** They go by the largest version that is live, rolling or queued. See [the decision](../a-limit-in-the-memory-of-hosts.md).

**Test.** `RestrictionsTest.theLimitHoldsForABuildThatHasYetToGoLive`.

**Cost.** A held build can fill the limit. Writes between a build's own check and its commit still go by the live version.
