# Behind release 0.1, staleness leaves out the old connector's lag (open)

**Found by** a comparison of the manual with the design. A check of the list of bugs found that nobody had taken it up.

**How it showed.** A proxy hid the followed cluster's feeds, as release 0.1 has none. Its feed had never proved, yet the follower's lag was under a second. It was not run with 0.1 itself.

**Cause.** The follower takes a cluster that cannot name its feeds for one that has none.

**Fix.** None was tried. Staleness could be unknown there while the old cluster has sources, which would refuse every read with a limit during such an upgrade.

**Test.** `ReloadTest.aDeadConnectorBehindTheFirstRelease…` is expected to fail.
