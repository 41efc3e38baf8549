# A stage that gains on a busy stream

## The problem

On one core, at 100,000 changes a second, a rewrite of a million rows of 1 KB did not end during the burst. That was still so after replays came to work out each row once.
A profile of that host showed why:

- The stage had a quarter of a core, with 17% of the core idle. `CoreShare` took waiting behind the host's own stream for a crowded machine.
- Checkpoints, which are due all the time at that rate, took 9% of the core out of the same quarter. They also let go of log that the stage then had to fetch again.
- A hot row has hundreds of changes in one replay. Past 24 tags, or once its counter outgrew its column, all were applied again by the slow path. That was half of the time spent on rows.

## Changes

Single runs on real processes, with the host on a core of its own and Zipf keys. The machine was busy, with a load of 45 to 135, so they show only what ends and what does not. The stream took about two thirds of the core.

| Build | Rows | From commit to switch |
|---|---|---|
| Before | 1,000,000 | Not in 60 s; 101 s more once the rate fell to 20,000 |
| Before, with a least share of 0.8, to see whether the budget was all | 1,000,000 | Not in 70 s, losing ground |
| The share stays above twice the stream's time; a hot row's numbers are worked out once; no helper threads on one core | 1,000,000; 300,000 | Not in 60 s; not in 35 s. Both losing ground |
| **Those, and checkpoints wait for six times the log** | 1,000,000; 300,000 | **88 s; 36 s, in the burst** |

In the last two, stated staleness stayed under 250 ms, and every counter was right. The first three changes were not timed apart.

## On a quiet machine

The host had one core of an idle machine of 32, with 500,000 rows and 100,000 changes a second, in turn with 0.4.1. The stream took 0.58 to 0.66 of the core.
**It switched 17.0, 14.9 and 14.7 s after the commit,** at most 0.28 s stale, with right counters. In two runs 0.4.1 had not switched when the run ended after 37 s, and its third was cut short.

A million rows took 55 s on a busy machine. Its profile showed a checkpoint that had begun before the stage, and took 11% of the core out of the 45% that were spare. Such a one now stops. That gain was not timed apart.

## Stolen time

On [972 hosts](where-the-time-goes.md) the slowest machines lost 35 to 50% of their cores to their own hosts, and staged for two minutes with 30% idle. We blamed the one thread that places rows.
But the budget falls to a quarter of a core once a task waits for half as long as it runs, which any theft over a third brings about. A quarter of a core for those 250 s is also about the work that was done.
Waiting now leaves out the machine's stolen share. Only a unit test shows this, as the machines at hand lose under 1%. The cause is inferred, and the next large run must confirm it.

## What stands in the way

A replayed change costs about 1.5 µs, against 6.5 for one that the table applies, by their shares of the profile. So a quarter of a core replays about as fast as the rest applies, and a host with just that to spare barely gains.
With even keys, a replay merges fewer changes and may lose; that was not run. Only holding the table back would make it certain, and that would leave reads tens of seconds stale. The host says so when it loses ground.

The first guess was that the budget alone was at fault. With all of the core, the stage still lost.
