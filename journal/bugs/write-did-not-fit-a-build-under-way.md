# A saved increment overwrote text in a build that was rolling out

- **Found by** an independent test of writes.
- **How it showed:** A held build had `100.0` in a counter. A later increment was acknowledged, and the build went live with 1.
- **Cause:** Writes are checked against the live version, and a build against the log only up to its publish.
- **Fix:** An origin counts the changes that do not fit each version that it holds. The leader halts a build that has any, and lets none go live before it has loaded it. Refusing the write was weighed: one bad held build would then stop every feed.
- **Test:** `MisfitRolloutTest`, whose first case was run without the fix and failed. `VettingTest` keeps its expected failures for what is left: a rollback, which must go through, and a write that is in flight as the build goes live. Hosts that already serve the build show the wrong row until they are moved off it.
- **Cost:** With no subscribers, a build goes live later by the time that the leader takes to load it.
- **Left to try:** A host can refuse reads of a shard in which a change did not fit a build on trial. A prototype passed its own tests, and came too late to be run in the simulator.
