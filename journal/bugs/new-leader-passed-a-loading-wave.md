# A new leader let a rollout go past hosts that could not load

**Found by:** Reading [an earlier fix](new-leader-forgot-lost-hosts.md). It was then shown in a story and on real processes.

**How it showed:** With three origins and ten hosts, those of a wave restarted and could not load. The leader waited for them, and was killed. Two minutes later the next one gave the build to everyone.

**Cause:** A host that answers no reads counts as lost only if it did answer during the rollout, and only the leader noted that.

**Fix:** Every origin hears the reports, so each notes it, in `FleetWatch`. An origin that has restarted may have missed it, so such hosts also count if more of them are in the waves than chance explains.

**Not taken:** Counting every host that is loading. Two that were broken before the publish would stop a good build for ever. Saving the names would have changed the control state's format.

**Test:** `RolloutTest.aNewLeaderWaitsForAWave…`, which failed before. `aChangeOfLeaderInEachWave…` and `hostsThatWereLoadingBeforeThePublish…` show that a good build still finishes.

**Cost:** A number for each node in each origin's memory. A leader that has itself restarted since a mere few hosts stopped answering cannot tell them from hosts that were broken before, and waits for them only as for slow ones.
