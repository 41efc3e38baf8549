# Faults found in the origins' control of the fleet

| Found by | What happened | Cause | Now |
|---|---|---|---|
| `RolloutTest.aBuildThatKillsItsHostsGetsOnlyAFew` | A build that kills its hosts reached all 200 subscribers | A dead canary counts as serving for 5 s, and replacing it did not restart the soak | Each replacement restarts the soak, and there are at most four rounds |
| `bin/rig faults` | One subscriber's rotten byte withdrew a good build from the fleet | Its delta failed, and it reported a rejection, then loaded the snapshot successfully | A rejection from a node that serves the version is ignored |
| `RosterTest.noRelayIsDroppedBecauseTheOriginsWereAwayOrCutOff` | After a partition, the first relay heard again made the leader take all others out of the tree | Their silence was counted from before the partition healed | They get the usual 30 s from the first relay's return |
| `ClusterTest` | `forget` dropped a healthy subscriber | The origin had just restarted and had not heard from it yet | 503 until the origin has listened for 5 s |
| Reading the code after the fault above | `check` could call a healthy fleet critical during a rolling restart | The same | The command prefers an origin that has had time to listen |
| Reading the code | If every subscriber vetoed the first table, no later one could go out | Canaries were chosen only among subscribers that serve a table | Loading subscribers are chosen when there are no others |
| `ClusterTest`, once | An origin never finished stopping | Ratis's `SegmentedRaftLog.close` holds the write lock while it joins the cache-eviction thread, which waits for that lock | The origin waits 10 s for Raft to close, then goes on. The deadlock itself remains in Ratis |
| Reading the code | `publish --wait` exited 0 with every subscriber silent | "No live subscriber lacks it" is true of none | It exits 1 after 30 s of hearing nobody |
