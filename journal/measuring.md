# Measuring and checking from outside

The rig has to answer two questions about a fleet of up to 1,000 processes: was any answer wrong, and how
long did changes take to show? It may use only what clients sent and got back. All figures here come
from one 32-core virtual machine that other work shared, at load averages of 50 to 270. They show that
the method works, and say little about the product's speed.

## A model with no table

A check must cover any key at any `(version, position)`, on tables of up to 30 GB. Holding copies was
never an option, so every row and change is a pure function of the seed and a number. The model keeps
only the acknowledgements, and for each key a list of its positions. A row is its initial value, taken
through each build's churn and the changes between. Reads record a hash, not the row.

With Zipf keys the hottest row gets about one change in 20, so replaying it for each read would be
quadratic. The checker groups answers by key, sorts them by state and replays each key once.

Puts and deletes reset counters, and on a hot key they would soon erase the evidence of a doubled
increment. Eight rows are therefore only ever incremented, and a third of sampled reads go to them.

## Making rows that compress like real ones

The aim was 2.6 to 1 under zstd, since transfer times scale with it.

| Segment names | Ratio |
|---|---|
| `travel.intent.4821`, 4,000 of them | 3.55 |
| `travel.48211`, 4,000 | 2.97 |
| The same, 16,000 | 2.92 |
| `travel.` and six base-36 digits, 16,000 (kept) | 2.51 |

The guess that a larger vocabulary would do it was wrong: a chunk of 1 MB sees few repeats either way.
What counts is the entropy of each character.

## Freshness

- It is counted from when a change was *due*, so a writer that blocks is charged for the wait.
- A listener's call is only a cue. The probe opens a view and records the position that the view shows.
- The 99% is taken over subscribers for each change, and then the worst change of each second. Pooled
  over all pairs, a dead relay's children would vanish among the healthy seconds.

Recording every advance costs about 6 bytes, which for 1,000 subscribers at 50 frames a second is 270 MB
in 15 minutes: too much to gather from separate machines. Sampling every thousandth change would be
small and unbiased, but could miss a stall of half a second, and the worst second is the point. So a
stride keeps its *longest* wait. That can only overstate. With `--stride 150` at 300 changes a second, a
65 s run left 1.2 KB a subscriber.

## Was the machine short of cores?

Several misses had been put down to saturated cores with no figure to show it. What could have been recorded:

| Source | Verdict |
|---|---|
| Load average, or a role's CPU | Too slow, or misleading: a starved process uses *less* |
| `/proc/pressure/cpu` | One figure for the machine, though `taskset` splits it into parts. It also counts threads at nice 10, which are meant to wait |
| The sum of a process's waits in `schedstat` | Grows with the number of threads, and with the compilers' work |
| **The longest wait of any one urgent thread, and how busy the process's own cores were** | Chosen. The first says who was held up, and the second tells a full machine from bad placement |

A sample takes 1.4 ms of processor time under `conf/jvm/crowded`, over half of it for the threads' files: 0.14% of a core
at one a second, and a fifth of that with `--usage-every 5s`.

The first use caught a mistake. In a deploy of 120 subscribers, commits slowed to 253 ms, which looked like the cost of
joins and leaves at the origins. But the leader was using half the processor time that it had before, and waiting up to 750 ms
a second on cores that were 100% busy, and that other work shared.

A restarted subscriber counts from the moment it says that it is ready, since its host then serves from it. So the time to
100% in a deploy may be that of a JVM a few seconds old, and the report gives the age of the one that came last.

## Clocks

Wall clocks are never used. Each process records on its monotonic clock, and the quickest of eight UDP
round trips gives its offset to the driver. Trips much slower than the quickest are dropped, as they have
queued behind a download. With three subscribers in time namespaces one, two and three hours off, the
remaining error was 0.3 ms at worst, on loopback. The lag check gives way by that error and no more.

On one machine all nodes share a clock, so a bug that compares one node's time with another's cannot
show. Nodes in namespaces therefore get boot-time clocks up to a day apart.

The lag check has only a floor under the truth: a state is stale from when the next change was
*acknowledged*, a little after it was saved. A report that is low by less than that gap passes here. The
simulator knows the exact moment.

## Rot without a hook

The store has a test hook that flips a byte, but a hook cannot surprise its author. The rig stops the
process, finds the row in its memory through `/proc`, and changes a digit. That is what turned up the
worst fault of the rounds (faults-found/rig.md).

## Mistakes of the rig's own

- The first build took no cut. With a 3 s retention the origins rightly refused it, which looked like a
  product failure. The opposite mistake hid behind it: later cuts were never released, so the short
  retention had never dropped anything.
- The wait for a level fleet asked whichever origin had last answered, even one that was cut off.
- An interrupted run restarted the nodes that its shutdown had just killed, and left 25 behind.
- A cluster of the fault rounds needs 3 to 4 cores, mostly for JVM starts and Raft. Twelve at once, beside
  other work, took the load to 255. They finished only 44 rounds in 200 s, where four had played 40 in 160 s,
  and one change took 6.2 s to arrive with no fault injected. More clusters are not faster.
