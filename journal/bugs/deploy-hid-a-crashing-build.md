# A deploy hid a build that crashed its hosts

**Found by:** An independent attempt to break the count of [hosts that a rollout loses](bad-build-spared-the-canaries.md).

**How it showed:** Eight hosts were redeployed, and a build that crashed all but the canary was published within 2 minutes. It reached everyone.

**Cause:** Restarts that follow each other within 2 minutes are one run, which is not blamed on a version that came after its start. The deploy started the run.

**Fix:** A single restart starts no run, whether the stop was orderly or a kill. Hosts whose run did begin earlier still hold up a wave, if so many of them are among those reached that chance cannot explain it.

**Tried and dropped:** Excepting only an orderly stop. A deploy that killed its hosts, or two deploys, still hid the build.

**Still open:** Two deploys in 2 minutes, in a fleet too small to rule out chance. The origins hear just the same from a few hosts that began to crash before the publish, which must not stop a good build: `RolloutTest.hostsThatKeptRestartingBeforeThePublishHoldNothingUp`.

**Test:** `DeployBeforeRolloutTest`. Its cases with a kill and with two deploys of 200 hosts failed before. `alsoInASmallFleetAfterTwoDeploys` is expected to fail. `RolloutTest.aTenthOfALargeFleetThatKeepsRestarting…` shows the other side.

**Cost:** Hosts that crash in a loop for their own reasons, and had crashed only once before the download, count as those do that begin after it.
