# Several tables in one Raft group

## The problem

A bidder reads users, ids, campaigns and spending. In one table, a build of one removed the others, and a large write to one held up
all for seconds. Tables must be independent, yet a hundred idle ones should add under 5% of a core to an origin and 1% to a host.

Figures marked * come from one run on a machine that was heavily overloaded. Take their ratios, not their values.

## Where the table's name goes

| Option | Verdict |
|---|---|
| A name in every message, record and class | Fields were reserved for this. It would have touched every protocol, and each rule about histories again |
| A whole set of today's objects for each table, with its own log id | Chosen. A name that is used again is another log, which every client already guards against. The ledger did not change |

`default` keeps the node's own folder, threads and connections. So nothing is migrated, and a cluster with one table runs as before.

## One group, or one for each table

`experiments/group-per-table/run 100` puts the same entries through one Raft group and through a hundred, with real sockets and journals. It stops at the commit.
The hundred groups get the product's pooled loops and shared connections.

| Load* | One group: % of a core an origin | Quiet commit, median (worst) ms | 100 groups: % | Quiet commit |
|---|---|---|---|---|
| Ticks | 15 | 1.7 (66) | 73 | 12 (44) |
| And ten tables with 200 entries a second | 19 | 1.2 (7) | 83 | 11 (220) |
| And a flood | 56, at 59 MB/s | 14 (56) | 90, at 7 MB/s | 60 (173) |

We expected a group for each table to isolate better, and it did not. The groups still share the disk and the links, and their ticks alone are 3,000 entries a second, each to be synced in its own journal.
One group won on both counts.

## Loops and connections

| Option | Verdict |
|---|---|
| All tables on the node's loops | A host applies a write in one task, so 100,000 changes would stop every table. Not built |
| A thread for each loop | Five for each table at an origin, each woken by its own timers. Not built |
| Loops on a pool that grows when one waits | Chosen. A hundred more tables added about 20 threads to a process* |
| A connection for each link | Ten tables at a relay with 1,000 children and twice as many standing by would pass its 20,000 connections. Not built |
| One connection for each peer and plane | Built first, and wrong: a load over a long path opens several links because one connection cannot fill it, and they all fell into one |
| At most one link of each table on a connection | Chosen. In the simulator, a quiet table stays under 100 ms while a 12 MB write crosses the same 50 Mbit/s connection |

## Large writes

An entry over 384 KiB is cut into Raft entries of 128 KiB. A fixed 1.5 MiB in flight would be a second of queue on links of 25 Mbit/s, so the window follows the time to commit.
In the simulator on such links, 15 MB now cost no election, where they cost two, and another table waits under 0.5 s.

[The benchmarks](benchmarks-0.4.md#several-tables) have a quiet table beside imports, a flood and a rewrite. Two runs of three kept 100 ms under each load.
The third reached 104 and 213 ms, and we did not find out why. A forwarded write is still encoded and decoded on Raft's loop, and all tables share the journal's syncs.

What remains of the three known issues on large writes:

| Issue | Now |
|---|---|
| Elections on slow links | Gone. The same table's other writes still wait, as each is checked against those before it. Sending a write's bytes before its check would end that |
| A relay needs longer than 5 s for a copy to each child | Unchanged for that table: it is the link's limit, unless children trade the batch |
| A flood on short cores | Unchanged. `large-writes-on-short-cores` still shows it* |

## Idle tables

One tick entry covers all tables, and states a table's digests only when they change. Then a profile of 100 idle tables showed the time in chores, housekeeping and gossip, which each looked for work four to ten times a second.
Those now slow down after 10 s without news, and resume at the first.

| Java samples in 20 s, with 101 tables* | Before | After |
|---|---|---|
| An origin | 2,221 | 1,383 |
| A host | 497 | 348 |

Our first benchmark then showed the target nearly met: 1 to 7 points more at an origin, and 1.4 at a host. It was wrong. It measured one table first, while the compilers were still at work.
`bin/rig tables idle` now measures one table last, and two hosts of the same age. **A hundred idle tables add 14 to 19 points at an origin and 4 to 5.5 at a host, over two runs\*, so both targets are missed.**

Most of what is left follows the ticks: each origin applies 30 a second to every ledger, and each host takes 10 frames a second for every table.
Slower ticks for idle tables would cut that. We kept them, because old ticks are how a host finds that a quiet table's relay is frozen, and a campaign's stop is a write to a quiet table.
The better way is one tick on a connection for all tables whose heads have not moved. It is not built.

### A second look at hosts

We had blamed the ticks, but a profile of a host with 101 tables gave them under a third. Reviews of the parents took 1.3% of a core, housekeeping 1.3, and some 500 wake-ups a second about 2,
as each table kept its own time for polls and reports.

Hosts followed one cluster side by side*. Percent of a core for the tables' and connections' threads, without compilers:

| Change | Before | After | One table |
|---|---|---|---|
| Idle chores fall on common instants. Reviews come once a second, polls every 4 s and choices every 15 | 5.0 | 3.4 | 1.0 |
| And housekeeping every 4 s for tiny tables, with the scrub's rate kept, and one lock fewer for each frame; two samples | 6.3, 5.9 | 3.0, 3.4 | 1.2, 1.2 |

So a hundred idle tables add about 2 points where they added 5, and **the target of 1 is still missed.** Two minutes after the start, the compiler takes 1.6 to 4.9 more.

Now the ticks are most of it: 1,000 a second at over 10 µs each, spread over many cache misses. One message for all tables would save only their decoding. Each table's loop would still have to take
the tick and publish a state, since views, watches and the shared file each read freshness from what that table's writer published. The floor, one wake-up and one store for all tables, needs all
three to read a time that another thread renews. That is not built. Fewer ticks would be simple, but would raise the staleness that a quiet table states.

## Found on the way

A table whose log was lost on every origin kept Raft from taking any snapshot, which would have stopped all tables 256 MiB later. A gap that no peer can fill no longer holds a snapshot back.
