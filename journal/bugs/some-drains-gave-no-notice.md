# Attached readers, and hosts whose erasure was due, got no notice

**Found by** an independent test of hosts.

**How it showed.** An attached bidder's `isReady()` fell only when its reads did. Hosts that were stuck at their cap dropped their rows for a due erasure while they were ready.

**Cause.** The shared file had no word for the notice, and the erasure went around `Drain`.

**Fix.** The file says until when its writer is being drained. It is a time, so that an agent which dies, or is replaced by an earlier release, leaves no reader unready. An erasure is a purpose of `Drain`, which needs no permit.

**Test.** `WayBackTest.attachedReadersHaveTheNoticeToo`, `AgentAtItsCapStoriesTest.itGivesUpItsRows…`, and the two scripts with `no-drain-notice` and `with-no-notice` in their names.

**Cost.** A due erasure takes effect later by the notice. The readers in C, Go and Python have no call for readiness, and still ask the agent's `/readyz`.
