# A deploy hid a build that crashed its hosts

**Found by:** An independent attempt to break the count of [hosts that a rollout loses](bad-build-spared-the-canaries.md).

**How it showed:** Eight hosts were redeployed, and a build that crashed all but the canary was published within 2 minutes. It reached everyone.

**Cause:** Restarts that follow each other within 2 minutes are one run, which is not blamed on a version that came after its start. The deploy started the run.

**Fix:** A single restart after an orderly stop starts no run.

**Still open:** A deploy that kills its hosts, or two deploys. The origins hear just the same from hosts that crash for reasons of their own and began to before the publish, which must not stop a good build.

**Test:** `DeployBeforeRolloutTest`, which fails without the fix.

**Cost:** None known.
