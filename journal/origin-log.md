# The origin log

The log must never lose an acknowledged write, must give every origin the same batches, and must be
back within about a second of losing its leader.

## Why Ratis

The choice was made in a study before this code, and its figures were not measured again here.

| Candidate | Finding |
|---|---|
| Apache Ratis 3.3.0 | p99 of 6 to 18 ms at 2,000 writes/s; 117,000 to 269,000 changes/s of 1 KB, batched |
| JRaft 1.4.1 | Worse tails, no more throughput, twice the memory, less upkeep |
| Aeron Cluster, jgroups-raft | Do not sync by default |
| MicroRaft | No transport or store in its core |

Ratis has a price, most of which we found by reading its source:

| What Ratis does | What we do |
|---|---|
| Sends a follower the commit index only with the next entry or a heartbeat, up to 125 ms later. Relays follow followers too | An empty entry follows the last of a burst after 2 ms |
| Applies nothing while `takeSnapshot` runs, and ours must wait for the origin's own log to sync | The state is copied on the applying thread and written by a worker. `takeSnapshot` only names a finished file |
| Purges up to the snapshot it is told of, so a follower that is a moment behind can need a whole snapshot | We name the snapshot before the newest |
| Keeps the members that it finds in its log, whatever it is configured with. A one-member folder would lead alone inside a cluster of three | A file beside it names the members and the log id |
| Closes after a pause of 60 s | The threshold is a year. A leader frozen for 70 s took a write 2 s after it woke |
| Stays up, and goes on leading, after its log has failed | We watch for that and open it again (see [faults found](faults-found/origin.md)) |
| Waits 2 s for its own network threads at shutdown | gRPC's shared threads: the shortest cluster test had taken 2.4 s |

## Safe start-up

Raft assumes that a disk never forgets. Say C lags, A and B acknowledge a write and die, and B returns
empty or from a backup: B and C elect C, and the write is gone without a sign. The study lost 17 writes
in three rounds this way, and none of 5,692 with the floor that [the internals page](../docs/internals/origin.md)
describes. A marker file would catch an empty disk but not a restored one, so it runs on every start.

`SafeStartTest` holds both halves. With A answering but kept out of Raft, B and C elect nobody. With
`--start-without a` they elect C and the write is lost, which shows that the scenario is real.

The study's rule was that a member keeps the highest floor it has heard. That can stop a cluster for
good: the floor may be an entry that only one member had, and that member may then lose it. No log can
reach such a floor. A member below its floor now asks both peers every second, and lowers the floor once
all three are seen to be under it.

The floor also settles what to do with a damaged Raft folder: set it aside and start as an empty disk.
That holds only at the start of a process. When Ratis is opened again inside one, the floor is old, so
any loss is an error.

## One batch an entry

Cutting batches by time or size on each origin would let their ends differ. Every hop would then need to
trim overlaps when it changes parent, and could not forward bytes untouched. We did not build that. With
one batch an entry, ends, chain and bytes agree by construction, and a write is never split. The price is
that the leader's pacing of entries sets the fleet's count of batches: see [the write path](write-path.md).

## Every member's own ticks

The first design had the leader tick. A follower would then need the offset between the leader's clock
and its own, and a new one after each election. Instead each member stamps a tick on its own clock,
commits it through the leader, and uses only its own. Once such a tick is applied, nothing past its
position can have been saved before its stamp, whoever led. A deposed leader commits nothing, so its
ticks stop. Ratis's "linearizable" read is no substitute: it answered stale from a deposed leader in 7
of the study's 8 trials.

That is 30 entries a second where there were 10, and up to as many empty ones. The same tick then came
to prove that a member is caught up, to carry its digest votes and its disk's state, and to make a read of
`/v1/sources` current.

## Time

Holds, waves and the expiry of writer ids need one time on all members, so the leader puts its wall
clock in each entry and the ledger never lets it fall. That alone would stop time for an hour after a
leader whose clock was an hour ahead. A leader that inherits such a time advances it at nine tenths
of real speed until its wall clock has caught up.

## Failover

Timeouts are 250 to 450 ms. Ratis checks once in each timeout, so a loss can take two to notice. Three
origins on loopback took 2,000 changes/s from `bin/rig writes --rate 2000`, and the leader got a signal.
These are the slowest answers of each run, from the scheduled send. The 32-core machine was shared, with
a load average of 90 to 180, and no table was published.

| Signal | Five runs, ms |
|---|---|
| KILL | 575, 679, 920, 995, 1,323 |
| STOP | 620, 634, 812, 841, 1,207 |
| TERM, which hands leadership over | 157, 196, 221, 443, 593 |

In every run the answers tiled the positions exactly.
