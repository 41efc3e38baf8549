# Behind release 0.1, staleness leaves out the old connector's lag (open for one that runs)

**Found by** a comparison of the manual with the design. A check of the list of bugs found that nobody had taken it up.

**How it showed.** A proxy hid the followed cluster's feeds, as release 0.1 has none. Its feed had never proved, yet the follower's lag was under a second. It was not run with 0.1 itself.

**Cause.** The follower takes a cluster that cannot name its feeds for one that has none.

**Fix.** The connector of 0.1 touches each partition every 2 s while Kafka answers. A source with a topic's id that has been silent for longer now counts as a feed that is behind, unless it has proved here. So staleness grows from 2 s after that connector dies.

**No fix exists** for a connector that runs and is behind: its writes look just like those of one that is level, and 0.1 does not know where Kafka ends.

**Tried and dropped**, on paper. Leaving staleness unknown while the old cluster has sources. That would refuse every read with a limit during such an upgrade.

**Test.** `ReloadTest.oneThatHasFallenSilent…`, through that proxy; it was not run without the fix. `aLateConnectorBehindTheFirstRelease…` is expected to fail. The audit's `side-by-side` from the real 0.1 passed once with the fix.

**Cost.** A topic that is no longer read must be retired in the old cluster, or staleness here grows.
