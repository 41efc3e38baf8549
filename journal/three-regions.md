# Origins in three regions

## The problem

A standby in another region lost recent writes, and every host reloaded. Five origins 140 ms apart lost nothing, but held four needless elections in a minute, and a write took up to 1.9 s.

## The floor

With a round trip of 200 ms and 0.1% of packets lost:

| | |
|---|---|
| A write | One round trip; two if a packet is lost |
| A lost pulse | Holds its connection up for over 200 ms, every 20 s on each link. The patience for a leader was 100 ms |
| One CUBIC connection | 0.4 MB/s, and a new leader's starts at 14 KB a round trip. 20,000 changes/s are 2 MB/s |
| A lost leader | 100 ms for its last pulse, 400 of patience, and a round trip each for the pre-vote, the vote, the first entry and the write: 1.3 s |

## What each change gave

`ThreeRegionsTest`, in simulated time: five members, 200 ms, 2,000 changes/s. A blank was not recorded.

| | Before | Timeouts follow the distance | And 16 connections for the log |
|---|---|---|---|
| Elections in a minute | 9 | 0 | 0 |
| Worst write in it, ms | 2,740 | 852, for three or five | 314 |
| The leader's region lost: worst write of 12 runs, three or five, ms | 5,424 | 2,705 | 1,503 |
| A hand-over, ms | 4,512 | 1,225 | Under 1,200 |
| 30 s of 20,000 changes/s, ms | 11,860 | 14,864 | 539 |
| Behind a write of 8 MiB after that, ms | 23,508 | | 2,415 |

With `-Dsoak=true`, an hour each at 12, 30, 70 and 200 ms had no election, and no write over 401 ms. In 400 lost regions the median was 1,300 ms, which is the floor, and the worst 1,772. That simulator has Raft alone, and no publishes.

## Options

| | Judgement |
|---|---|
| A flag for the timeouts | Nobody would get it right, and members differ: two share a region |
| A smoothed round trip, as TCP has | A choked leader would earn patience by being choked |
| **The least round trip, creeping up** | Chosen. It first crept by 60 ms a minute, as the clocks' baseline does. Three choked members then seemed far apart within the minute, and the lead went round again. It now creeps by 3 ms, so a route that gets 100 ms longer takes half an hour to learn |
| Pulses on two connections | Not built. It would save 300 ms of patience, but not help the log |
| BBR | A host need not have it |
| **Striping** | The bulk plane [turned it down](regions.md), as its blocks need no order. The log does, and waits for a lost packet on one connection too |
| `--leader-region` on every origin | Flags that disagree would pass the lead round for ever |
| **A preferred origin asks, and a preferred leader says no** | Chosen |

The price of the longer timeouts is that loss on a long link is never blamed. Only a queue is.

## On real processes

The audit delays packets in a TUN device. The machine had a load average of 100 to 200 on 32 cores, so these times are upper bounds, and no benchmark.

| Run | Result |
|---|---|
| `regions`, twice, under BBR | Six lost regions. The two other hosts were current after 1.36 to 1.81 s in 11 cases of 12, and after **2.13 s** in one, which failed its run. We did not find whether that was a lost packet or the load. Nothing was lost, and nobody reloaded |
| The same | The region with two origins drew 2.08 copies of the table, as each fetched its own. Now one fetches for both |
| `regions-mixed` | Passed, with 11 faults |
| 2,000 changes/s under Reno, from a `Writer` 200 ms from the leader | The worst age elsewhere was 1.74 s when the leader's region was killed, and **2.45 s** when it was cut off. All 268,690 increments counted once. While healthy, that writer's changes were up to 2.2 s late, though staleness stayed under 0.9 s: it has one connection |
| The runbook's steps, in that run | `origins add` ran out of time. An origin answered after twenty commits, which took longer than the command waits. It now answers after a second |
| The steps for lost relays and a lost region again, at a load average of 300 | They ran to their end, with two origins added in a new region, and `check` said OK. All 335,446 increments counted once, and nobody reloaded. The far writer's changes were once 4.9 s late, with staleness under 0.9 s |
| `regions` 2 on 0a5510da, at a load average of about 100 | **Failed.** Hosts were current after 1.30 to 1.88 s in seven cases, and **2.44 s** in one. All knew that election's winner at 0.91 s, so the time went afterwards. 1.05 and 1.04 copies entered the far regions |

## Ticks got a link of their own

A later run of `regions` had the other hosts current after 1.43 to 1.62 s. Its logs showed the floor and no more: the candidate stood after 0.6 s, and won after 0.8.
Reading the path found two waits which that run's light load and one table do not meet. A follower's ticks shared a cold connection with the backlog of writes that it
forwards, which would explain the 2.45 s. And with named tables, the ticks' connection was dialled only after the election. Ticks now have a link that
is always open and carries no writes. The run at 2,000 changes/s has not been repeated.

A run with that link failed at 2.32 s. But the host had stated at 1.57 s that it was current. The check went only by reads of its status, and made none from 1.35 to 2.31 s.
It now [counts every read](changed-tests/pacing-and-failover.md), and the same record passes. The earlier 2.13 s may have been that too.

## The 2.44 s, and lost packets

Our guess was a lost packet, as a commit needs all three members that are left. The record does not bear that out. The other host, which was 100 ms further from the new leader,
stated at 1.88 s that it was current, so the commit was done. The host in question was not asked for its status from 1.30 to 2.43 s, as the recorder was starved. Its 13 reads in between gave only the whole staleness,
which a feed in the lost region kept high. So we do not know when it was current. Only `/v1/status` told a current host from one with a late feed, and now `INFO` does too. The audit is unchanged.

Lost packets do use up the margin, though: the far host's 1.57 s leave room for two round trips. An election's messages, and the 64 KiB after them, now go on two connections.
`ThreeRegionsTest` with five members, 200 changes/s, and the loss raised to 2% as the region is cut off, in four sets of seven runs:

| Until writes go on, ms | Before | Sent twice |
|---|---|---|
| Medians | 1,566 to 1,726 | 1,297, which is the floor |
| The worst | 1,943 | 1,385 |

At 2,000 changes/s the new leader's backlog is larger than what is sent twice, and one set's median fell only from 1,603 to 1,497. Sending all of it twice would overflow the new connections' windows,
and sending everything twice for good would double the traffic between regions.

Three more runs of `regions` 2 followed, each on other code or cores:

| Run | Hosts current after, s | Result |
|---|---|---|
| With both changes, on four cores | 1.31 to 1.57 | **Failed:** [a region drew two copies](bugs/second-origin-drew-its-own-copy.md). And its [writer had saved almost nothing](bugs/far-writer-never-recovered.md), as in the run of 2.44 s |
| With those mended, on four cores | 1.13 to **2.30** | **Failed.** With twenty times the writes, 13 JVMs were short of cores. The candidate stood after 0.87 s, where 0.6 is usual, and publishes ran out of time |
| d838e032, on eight busy cores | 1.31 to 1.58 | Passed, with 1.04 copies a region and no needless election |

Patience grows to 1 s for a leader that stalls, and at that length the steps add up to the whole 2 s. A lower cap would trade that for needless elections, so it stays a known issue.

## Limits

- A writer's connection, and the one that forwards writes to the leader, are not striped. A writer far from the leader gets what one connection carries.
- A named table's forwarding link is dialled only after an election, which adds about three round trips for a plain HTTP writer.
