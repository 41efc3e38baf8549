# A connector at a standby overtook the copy, and an erased row came back

**Found by:** An independent test of the operator's tools.

**How it showed:** A writer saved tags at the primary, and Kafka then brought an `erase` of that key. With a connector at both clusters
and no fault, the standby kept 199 of 200 erased rows. After the follower had been down, deletes and opt-outs were undone too.
`check` said OK, and the next table did not mend the erased rows.

**Cause:** Nothing ordered a write that was sent directly against the copy. The connector saved its record at once. The follower then copied
the older write on top, and left out the record as already saved. The same held for any direct sender, and for an older `erase` over a newer write.

**Fix:** Each round, the follower takes a token here, reads where the followed log ends, copies that far and presents the token (`LevelWord`).
While the feed `tidemark.followed` exists, the leader holds each direct write with changes until a token from after its arrival has come.
After 2 s it answers 429 `copy_behind`. If the followed cluster follows a third, its own lag is taken off the token.

So a write comes after all that either cluster had acknowledged before it was sent. The two orders can still differ, where the other cluster's
connector saves a record after a write that was sent later. Then the order here is the one in which they were sent. That is why an erased key's row
still comes from this cluster's own table, and not from the followed one.

**Tried and dropped:** None was built. Waiting for the follower's proof would deadlock once a connector has moved, as that proof waits for the
connector's. It also stops for as long as a table is reloaded.

**Test:** All five of `OvertakeTest` failed before. The tester's scripts hold, with no fault and with the follower killed, also behind release 0.2.0.
The second had to stop demanding that the standby saves the records while its follower is down. With three origins a side, and the follower and both
leaders killed, none of 594 erased rows was left. `ReloadTest` and `FollowTest` write directly between single copies, and now do so beside a `FollowerStandIn`.

**Cost:** A cluster that follows takes no direct write while its follower or the followed cluster is down, until `tidemark.followed` is retired.
Otherwise such a write waits one or two rounds: a median of 86 ms, with six origins and a broker on three cores. With rounds of over 2 s it was never saved, [until a later fix](healthy-standby-refused-every-direct-write.md).
A round costs two more calls and one more Raft entry here. Rows that came back before this fix stay until they are erased again.
