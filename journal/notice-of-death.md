# Noticing a lost leader sooner

## The problem

A lost leader cost the fleet 132 to 182 ms, of which 100 were silence. The aims were 70 ms for a killed one and 100 for a frozen one, with no more needless elections.

## A frozen leader

A leader that stalls for 75 ms is a frozen one until it goes on, and `SicknessTest` requires that it keeps its place. So the floor is 80 ms of silence.
To that come half a tick, an election of 3 to 14 ms, the first commit and the way to the hosts. **100 ms is out of reach** without deposing leaders that only stall.

We recorded the gaps of three threads that each woke every 20 ms, for about 23 minutes on crowded cores, and replayed them against each rule.
*Longest* is the longest recent silence, which halves every 10 s.

| Patience | Gaps that passed it, of 199,000 | Its mean, ms | When calm |
|---|---|---|---|
| 1.5 x longest, at least 100 ms, as before | 12 | 101 | 100 |
| At least 40 | 89 | 58 | 40 |
| At least 80 | 24 | 83 | 80 |
| **At least longest + 60** | **8** | 99 | 80 |
| At least 3 x longest + 20, up to longest + 80 | 4 | 116 | 80 |

Far peers keep their 100 ms and 1.5 round trips.

We also wrote a probe: a follower that misses a heartbeat asks a second, idle thread of the leader, and stands if that is silent too. It tells a busy loop
from a frozen process, but not a short freeze from a long one, so it could not have passed that test. It was never run.

After a freeze, a `Writer` has sent its waiting requests to a follower, and sends them again to the new leader. There a retry of a write that was under way
blocked its writer's queue until the first copy was committed. Retries now wait aside.

## A killed leader

Only a positive sign can be quicker than silence. A closed socket is one, but Linux closes a process's files after it has freed its memory, which took 77 to 171 ms.
A thread with a table of files to itself closes those as it ends, in 1 to 2 ms, unless it happens to be the last thread.

| The first sketch | Now, in `Tripwires` |
|---|---|
| A second port, with no TLS | A third Raft link, opened and authenticated as the others are. Its socket is then passed to the thread |
| The thread held a copy of every file that was open, for good | It starts before the origin opens its folder or listens, so it holds only the JVM's own. Closing those had crashed the JVM |
| It ran any Java code, with files that others had opened missing | It only takes and closes sockets, and does both once before it leaves the shared table |
| A closed wire started an election | The leader must also miss a heartbeat, at a majority. Anything that it sends later disproves the notice, and a reset is none |

| Not built | Why |
|---|---|
| Standing at once, with no missed heartbeat | It would save about 20 ms. But a proxy that closes idle connections would cause elections. The leader [is now asked instead](cost-of-a-change.md#each-step) |
| A second process that shares the memory, so that all sockets close at once | It has to be made to die too, and the kernel's killer takes both |

A lost machine gives no notice, and costs what a frozen leader does. So does a kill on Linux before 5.9, or one in which that thread is the last.

The first version could end an origin: a send that was due on the link found its socket gone. Only a busy machine showed it.

## Results

Three fleets at once on 32 cores, in turn with 0.3.0, before retries waited aside. The worst second for 99% of hosts, in ms:

| | 0.3.0 | 89bcf5b7 |
|---|---|---|
| Killed, in a refresh with relay faults, 16 hosts | 143, 149, 141 | 62, 82, 72 |
| Frozen, 3 hosts | 148, 130, 160 | 161, 146, 157 |
| Killed, behind Kafka, where a healthy second has 64 to 75 | 246, 207, 306 | 130, 128, 368 |
| Killed with a relay, at 100,000 changes/s | | 77, 83 |

A frozen leader cost **no less** in those runs. Nor did it once retries waited aside and writers stayed with the new leader: with the machine to itself, 11dd042f took
147, 144 and 144 ms against 145, 126 and 137. The longer gap between batches takes back part of the shorter patience. In one trace on a busy machine, the new leader's first checks
and commit took 35 ms, against 3 in calm. We suspected code that was compiled for a follower.

## Where a new leader's time went

A trace beside `-Xlog:class+load,deoptimization=debug` showed both that and a larger cause. The new leader linked about 25 lambdas and pattern switches, at up to a millisecond each, on Raft's loop:
for forwarded proposals, the ledger's checks, the peers' clocks and the window of entries. The rehearsal had stand-ins for all of those. It now runs the real ones too, and two were left.

One trace of each, with a whole fleet on four busy cores, in ms from standing:

| | Won | Its first entry committed | First proposal | Saved |
|---|---|---|---|---|
| Before | 9 | 16 | 34 | 53 |
| After | 6 | 10 | 29 | 35 |

The JVM could link all of them ahead, but in Java 25 not with ZGC. About 25 deoptimisations remain.

In both traces the first unanswered request left 80 ms before the follower stood, and its oldest change had waited 10 ms for its batch. Three syncs and the way to the hosts bring the floor to about 110 ms.

With 32 cores to itself, 7ac40321 took **119, 116 and 118 ms**, in turn with 0.3.0's 138, 135 and 135. That is within 10 ms of the floor, and still misses 100.
The pacing of batches and frames had changed too, so the gain may not all be the rehearsal's. A killed leader was not measured again.

## The regression since 0.3.0

[Three suspects](cost-of-named-histories.md) were named for 30 ms more in the worst second, and 8 points more of a core. None held.

| Suspect | Finding |
|---|---|
| A catalog for each election | The tree added the same 4 to 14 ms in both releases. The difference lay before the commit |
| A copy of each change, for its time | Under 0.7% of an origin's samples, with all else that saving a write does |
| Near peers that seem far | By reading only: the distance is the least round trip of thousands, so one quick pulse clears it |

The processor time was spread over Raft's loop, which took 9.0 points when idle against 6.7, and over more chores. We did not find what made the commit
slower. The time is won back by the notice, and by [fewer entries](waiting-under-load.md).
