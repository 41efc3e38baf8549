# Behind release 0.1, staleness left out the old connector's lag

**Found by** a comparison of the manual with the design. A check of the list of bugs found that nobody had taken it up.

**How it showed.** A proxy hid the followed cluster's feeds, as release 0.1 has none. Its feed had never proved, yet the follower's lag was under a second. It was not run with 0.1 itself.

**Cause.** The follower takes a cluster that cannot name its feeds for one that has none.

**Fix.** `follow` refuses a cluster of a release before 0.3.0, and says to upgrade it in place. Nothing is copied, so nothing can look fresh.

**Tried first.** A source that had been silent for 2 s counted as a feed that is behind. That showed a dead connector, but not one that runs and is late, whose writes look like those of one that is level.

**Test.** `ReloadTest.aClusterOfAReleaseBeforeThreeIsRefused…`, which [replaced the earlier ones](../changed-tests/old-releases.md).

**Cost.** A cluster of 0.1 cannot be upgraded side by side.
