# A takeover forgot what only the primary knew of its sources

**Found by** an independent test of the operator's tools, and an independent attempt to break the checks on stamps.

**How it showed.** After a takeover `check` was OK in each of these cases. Reads that lacked 15 s of Kafka called themselves fresh. A record that the primary had set aside was missing. 110 records counted 10, if the build that started their source was held or rolled back. They counted 210, if a rollback served that build.

**Cause.** Copies carried a source's offset, but not its feed, what it had set aside, or which version had started it. The follower guessed the last from the newest version.

**Fix.** `/v1/sources` names that version, and the follower carries a new source once it is served. Whenever they change, a copy also brings each source's feed, unresolved count and start. The standby keeps them unused until `tidemark.followed` is retired. It then declares the feeds, and sets aside what its table lacks.

**Test.** `ReloadTest.aTakeover…` and `aSourceIsCarriedWhileARollback…`. The four scripts failed before the fix, and hold with it.

**Cost.** Up to three more calls in a follower's round. After a takeover staleness is unknown until the connectors run. The set-aside records come as a count, with no offsets.
