# What a resting fleet costs an origin

With no fault, [5,000 hosts of ten tables](at-real-size.md#losing-every-relay) cost each origin 2.3 cores. The target was a quarter of one.
**In a benchmark they now cost 6 to 13% of a core, where release 0.5.0 takes 375%.** That is still in proportion to hosts times tables, at about 2 µs a report in place of 75.

## The measure

`benchmarks/fleet_cost.py` runs three real origins and nine real relays, with TLS and 36 changes a second. One program stands for the hosts.
It hands the relays 50,000 reports a second, in which every number moves that can, and holds each host's idle links to an origin.
The cost is an origin's processor time with the hosts, less the 33 to 44% that it took before they came. Compilers are left out.
Each run checks that every origin has all hosts live in all tables, and counts one that has been silent for 6 s. All passed.

Two builds ran side by side on the halves of a 32-core AMD EPYC machine, three times, and swapped halves.

| Percent of a core | The mean origin, in each run | The busiest | Mbit/s in | Collector | Chores: status and steering | Tables' loops: decoding and keeping |
|---|---|---|---|---|---|---|
| No hosts | | | 1 | 1 | 7 | 9 |
| 0.5.0 (93f454c0) | 376, 373, 377 | 448 | 95 | 214 | 90 | 67 |
| With the [first mends](losing-every-relay.md#what-the-hosts-cost) (88e4b557) | 115, 118, 107 | 132 | 95 | 50 | 26 | 44 |
| And steady hosts passed over | 119, 101, 101 | 125 | 94 | 48 | 11 | 56 |
| **And heartbeats** | **13, 6, 6** | **13** | **13** | 2 | 9 | 12 |

The last three columns are medians of whole threads, with the first row's share in them. A relay of 555 such hosts takes 10 to 12% in every row, and 5% with none.

- **0.5.0 costs more here than the 2.3 cores of the real run.** Over half is the collector, which had 16 cores to spread over. We did not trace the difference.
- **The last row may be a few points low.** An origin is younger when it is measured alone, and so a little slower. With a warm-up of 8 s and 300 hosts, the cost comes out below zero.
- **Passing over steady hosts gains almost nothing by itself.** It takes 15 points from the chores, and adds 12 to each whole report, for a hash and two more maps.
  So a fleet gains only once `release-5-1` is enabled. Heartbeats were not timed without it: every scan would make the reports whole again.
- The hosts' reports reach a relay in bundles, so a real relay pays more for them. No host follows a relay here, and nothing scrapes an origin.

## Where the time went

We guessed at decoding. In a follower's profile on 88e4b557 it had 13% of the samples in Java, and encoding for the others 7%.
Keeping a report had 29%, and the sample of freshness 27%. On the leader the deciders had a third. Nearly all of that is waiting for memory:
a report is a dozen objects, and is kept under three maps. It lives for a second, so the collector copies the whole fleet each time that it runs.

The limit is one or two misses of the cache for each report, which we reckon at 1% of a core.

## The design

[The internals](../docs/internals/details/monitoring.md#cost) have the rules.

| Option | Verdict |
|---|---|
| A quicker decoder, and the same messages | Not built. It would spell the format a second time, and leave 95 Mbit/s into every origin |
| Relays sum up their hosts: so many, at least this far, at most this stale | The only design that does not grow with the fleet. Not built: each host's line would become its group's bound, and silence and twins would need rules at the relay too |
| One heartbeat for all of a host's tables | Not built. Tables choose their parents apart, and each has its own roster and loops |
| Fewer reports | Five seconds of silence, and the telling of twins, rest on one a second |
| Skip the leader's round when nothing has changed | Among 5,000 hosts something always has |
| **Send only the numbers that move, and write them in place** | Chosen. Nothing is lost, so no promise needs a new argument |

A relay makes a heartbeat only if that gives back the very report. A heartbeat of any host that is not steady is made whole, and goes the old way, so the rules for twins, vetoes and leaving are untouched.
`HeartbeatsTest` feeds one watch whole reports and another heartbeats, through twins, restarts, vetoes and silence, and they must agree at every step. The stories of rollouts and drains now run on heartbeats.

**The cost is a second more after a loss.** If a whole report is lost, such as one with a veto, the next is a heartbeat that the origin cannot use. It asks, and the one after comes whole.
An origin that starts hears the fleet in up to two reports, and not one. Each such request costs all origins a second at the old price, for that table.

In one run with 600 hosts, an origin and a relay of 0.5.0 ran beside this code, and every origin had all hosts live. Once both were upgraded, an origin's intake fell from 12 to 2 Mbit/s.
An origin that was then killed had no silent host 4 s after it was ready again.

## What failed

- **Relays first began afresh with each new primary,** to spare that second. On starved cores a relay's tables changed primary 200 times a minute, and the origins paid the old price just when they could least afford it.
- **The sample first took its short way only for live hosts.** In the same run all were behind, and it had a third of the samples. It now takes it for any steady host, by the rule that `status` uses.
- **Six cores cannot hold the old code and the benchmark.** Its first generator also never let go of its loop once it was late, and then searched 1,600 connections for each idle link.

## A cold host

Each table asked every origin for its catalog, on a connection of its own. A node's tables now take turns on shared connections, which close when the last question has its answer (`SharedCalls`).
A real host of ten tables made **7 and 8 connections to the origins' HTTP ports, against 37**. Three are for the catalogs. We take the rest to be questions about drops, which go to any origin.

A table waits a round trip for each before it, up to 16. If an origin cannot be reached, those that waited fail with the one that tried, so a frozen origin costs 3 s and not 30.

## What stands in the way

On a follower, 15% of the samples in Java are now heartbeats and 15 to 20% the sample of freshness. Both wait for memory, through five to seven objects for each host. Flat arrays would save a few points of a core.

These still look at every host, and were not timed again:

- `status`, `check`, a scrape and an open dashboard. They now also make each report whole.
- The leader, for a table in a rollout or an adoption, and any origin once for each change of the roster.
- A lone origin, each second, to compare clocks.
- With no relay, hosts send an origin whole reports, one to a frame. It shortens them for itself and the others, but still decodes its share.
