# The edge of a slot, a slice's dictionary, and a crowd that moved

[The last entry](cost-of-a-change.md) left three things open: a refresh with relay faults was slower than in 0.4.1, 400 hosts on one relay had failed on a starved machine, and a host of slices missed its bytes.
*The large machine* has 32 virtual AMD cores. [Benchmarks](../docs/benchmarks.md#the-stream) has the release's figures.

## The refresh was not the slow part

It had taken 55 to 70 ms against 47 to 59, with other fleets on the machine. We ran both releases in turn, four times, alone on the large machine, with two refreshes in a run and every change stamped at each hop.

| ms | 0.4.1 | Before this entry |
|---|---|---|
| A refresh with relay faults: the worst second | 43, 52, 44, 41, 40, 54, 47, 53 | 47, 47, 50, 47, 46, 50, 46, 56 |
| Its median second | 34 to 41 | 35 to 45 |
| Healthy: the median second | 34, 34, 31, 31 | 40, 42, 40, 36 |
| Healthy: the median change | 18, 18, 18, 18 | 23, 22, 24, 18 |

So a loss was real, but it was about 4 ms, and it was there with no fault at all. The median change took either 18 ms or 23. In the slow runs all three origins held a batch for 18 ms, where 10 is the most that a slot should cost.

**Frames were stuck on the timer.** A writer sends exactly every 10 ms, so its batches keep their place in the 20 ms slots. If that place is the edge, their stamps waver between 19 and 20.
One at 20 opens a slot. The next at 39 does not, so the timer sends it at 43. That frame uses up the next slot, and the timer was then set to 20 ms, so it came before every batch that could have opened one.
It drifted by only 0.1 ms a frame. A trace on two cores had the timer send half of all frames, at origins and again at the relay.

0.4.1 has the same rule. **We did not find out why it met the edge less often:** in none of those four runs, against three. The writer's place is a matter of chance, so that may be luck.

| Change | Its case, in the simulator |
|---|---|
| After a frame at the edge of a slot, a batch up to 2 ms early opens the next | With wavering stamps, the slowest change took 14.5 ms before, and under 12 now |
| The timer keeps its 3 ms of slack, so its frames move on until a batch takes over | After the writer has moved by 4 ms, it stayed at 17.5 before, and is under 12 now |

Each has a test in `FreshnessTest`. They were timed only together. The second change first slowed frames from 50 a second to 44 while the log's clock stands still, so it applies only while that runs.

On the large machine the healthy median change then took 17, 18 and 19 ms, against 18, 19 and 23 for 0.4.1 in turn. So 0.4.1 may have met the edge too, though its host was busier in that run.
**The refresh did not become clearly faster.** Its worst second took 56, 44 and 52 against 45, 45 and 55, and its median second is still 2 to 5 ms longer than that of 0.4.1. We did not trace that rest.

| Wrong guess, or not built | Why |
|---|---|
| The shared slots of a connection's tables | The rig's table is `default`, which has slots of its own |
| Followers hear of a commit later | All three origins had each batch within 1 ms of each other |
| Slots that follow the writer, with no fixed edges | Origins could settle on different batches, and tables would no longer share a packet |

## The crowd had moved, as it should

The script printed one number for "lost a link" and "left the relay". It now says which, and why. These runs had the large machine, with the whole fleet and the 400 hosts on so many of its cores:

| Cores | Links lost | Hosts on that relay at the end | Moves because a standby was ahead; because the primary was silent | ms to 99%, at worst |
|---|---|---|---|---|
| 20, three runs | None | 386, 395, 400 | 15, 107, 90; 0, 1, 0 | 118, 150, 152 |
| 8 | None | 0 | 2,472; 164 | 798 |
| 6 | None | 0 | 2,183; 292 | 751 |

The crowd's nine other tables are tied to one relay, so when cores are short that relay is the slowest of three. The timed table has the product's follower, which leaves a parent that is overtaken. That is no fault.
The logs of the two failed runs were not kept, so we take them for the same thing: they took 0.5 and 1.5 s at 188 and 118 Mbit/s, and these 0.8 s at 190 and 166.
On two cores of a busy machine nothing kept up, and the crowd moved among relays and origins until we stopped it. One earlier run at 550 Mbit/s did not come again.

## A dictionary for each slice

A parent learnt one dictionary from whole batches. A tenth of its busy keys were of use to a host of a tenth, and it had never seen a proof. These are KB/s of compressed excerpts for 6 groups, in frames of 20 ms, worked out offline:

| Dictionary | `users`, 50,000 rows | `users`, 100 million | `ids` | `caps` | Packing `users`, µs a frame |
|---|---|---|---|---|---|
| The whole table's, at zstd's level 1 | 59.3 | 64.5 | 6.2 | 12.5 | 24 to 35 |
| The slice's own | 56.2 | 62.6 | 5.4 | 11.9 | 25 |
| **The same at level 3,** chosen | 55.4 | 62.0 | 5.3 | 11.9 | 35 to 44 |
| At level 6 | 53.9 | 60.4 | 5.2 | 11.5 | 145 |
| Four times as large, at level 1 | 55.3 | 62.0 | 5.2 | 12.0 | 28 |

So the slice's own saves 4.5 KB/s, and level 3 another 0.9. With five changes in a batch it saves 7 to 14%. Nothing changes on the wire. A slice has the whole table's until there is enough to learn from.
On the large machine the host went from 201 to 209 KB/s to 197 to 205, and with `caps` sliced from 111 to 116 to 105 to 114. Those were different days, and a run of the parent commit beside them was spoilt by too few cores.

At first a slice of a tenth was learnt every ten minutes. That kept the dictionary of a first load for as long, so now a table learns four slices a minute.

## What stands in the way

| Miss | Cause |
|---|---|
| A host of slices at 100 KB/s | Its own changes and proofs are 73 KB/s, and about 32 are ten tables' ticks, frames and packets. Ticks as differences would save about 4. They would put state on the path that proves staleness, so they were not built this late |
| A frozen leader in 100 ms | In four runs the heir stood at 86 to 93 ms, led 6 to 8 later, had saved 9 to 12 after that, and the relay had it 2 to 3 later. The last host took 12 to 15 more. With all of those at zero it would just be met. [Less patience](notice-of-death.md#a-frozen-leader) deposes leaders that only stall |
| A refresh in half of Valkey's time | It takes 0.49 to 0.58. In the traces, 13 ms pass before the commit and 10 in the slot. A host whose relay has failed then waits 5 to 13 ms to ask a standby, and hosts that stage paused for up to 15 |
| The rows at 1 ms, a quiet table, and a host's processor | As in [the last entry](cost-of-a-change.md#what-stands-in-the-way): cold code in twelve threads, and no one place. Nothing more was tried |
