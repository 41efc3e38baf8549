# The origins' tables, chunks and log

## Holding the next version

Origins state a digest for the live version and for the one going out, and nobody switches without it. At first
each version was a whole table, loaded from its snapshot once it had committed. A 10% refresh is 5.6 MB, a quarter of
a second on the wire, yet on separate machines it took 5.8 s at 1 GB and 37 s at 10 GB. The subscribers had staged it and
were waiting. Origins peaked at 25.6 GB for a 10 GB table.

| Option | For | Against |
|---|---|---|
| Stage the delta, as subscribers do. Not built | Least work: a subscriber's staging of it is charged 1.1 to 1.8 s of a core a GB | The digest would come from the same bytes and the same merge that it is meant to check. A wrong delta would be agreed by all. The manifest's digest is no anchor: it is of position Q, and the rows that have changed since are gone |
| The same, and before voting compute the digest from the snapshot and the log, with no table. Not built | As strict as before | It unpacks the whole snapshot anyway, and only after the merge, as it must know the keys changed until then. A second way to apply changes |
| Load a whole table before the commit. Not built alone | No wait after it | Still twice the memory |
| **Stage the snapshot beside the live table, before the commit** | As strict as before, with no new check. Equal rows are shared. The same path at any churn | Reads the whole snapshot: 2.1 to about 3 s a GB with one origin on four cores |

The plan was the first option. It was dropped on seeing that it makes the check circular. The fourth does more
work in all, but it is unpaced, spread over cores, and can start before the subscribers do.

The hold that carries a snapshot to a majority names its manifest, so every origin starts when the copy does. At
1 Gbit/s the copy is the slower of the two. In four refreshes, a majority had staged the version 0.00 to 0.36 s
after the commit, and at least 1.5 s before any subscriber. One origin alone has no copy to hide behind: it was
first in three refreshes of four, and 1.1 s late in the other.

```sh
bin/rig fleet --network reference --subscribers 2 --relays 1 --rows 1000000 \
  --script build,publish,steady:5s,build:10,publish:one-wave,steady:5s,build:10,publish:one-wave,steady:3s
```

The whole cluster shared four cores of a busy machine, which is why `publish` is slow. The last row had a third
refresh. Only the middle row is close to isolating this change: it also has a cheaper load, and the last has
changes to the stream, the heaps and publishing too.

| | `publish`, s | Then served by all, s | Worst freshness, ms |
|---|---|---|---|
| A whole table after the commit | 29.5, 29.4 | 10.1, 7.0 | 1,105, 924 |
| Staged beside, before the commit | 25.2, 22.8 | 6.0, 4.3 | 417, 410 |
| Half an hour of other work later | 33.4, 29.8, 25.7 | 2.7, 3.6, 2.1 | 93, 149, 80 |

What is left is the subscriber's own staging at half a core, and up to 250 ms for the next agreed digest. Through
ten versions of a 150 MB table, each with 40% of its rows changed, an origin's table was 166 MB at first and 168 MB from
the third on.

A table has one stage. A queued version, or a rollback beside a halted one, gets a second table, and may be joined
there by the next. Of a queue only the first and last are held. The retired table serves until the live one is
whole, because with no subscribers a rollout ends in half a second and writes are checked against a table.

Starting early has one danger. Two publishes can build the same number, and the loser's rows must not be voted for
under it. A candidate is therefore known by its manifest, and is invisible until the history names that manifest.

## Increments and the first publish

The first version is live as it commits, and increments are checked against the live table. They used to wait while it
loaded: 50 s at 10 GB.

| Option | Why not |
|---|---|
| Accept them unchecked meanwhile | After `publish` has returned, an increment would overwrite a value that is not a number |
| Check them against the snapshot on disk | A chunk to unpack and a log to search for each key, on the write path |
| Always load before the commit | It slows a first publish that no writer is waiting on |

So the commit waits for the leader's table only if a write was saved during the build. The cost is the part of the load
that the copy does not hide: 2.5 to 3.9 s a GB with one origin in three runs. The wait was first put inside the commit, where a
publish that was interrupted during it would still have gone out. It is now a step of its own.

Increments still wait when every origin has restarted at once.

## One origin's bad memory

A scan re-hashes rows against the table's own digests, which catches rot but not a wrong digest. Waiting until the
replica had matched an agreed digest past the scan's position was rejected: it may have been repaired in between,
leaving the scan wrong. The origin asks its peers for their digest at exactly the scan's position, and hands the scan
out only when a majority match. A peer that applied several batches in one step has no digest between them, so a
question that gets no answer is dropped after 200 ms for one at another position. It used to take 3 s.

In `ClusterTest`, a byte flipped in the leader's table and then written to was reported, and repaired 180 ms later.
The fresh snapshot that followed gave a newcomer the right row.

## Durable on a majority, through a hold

A request to each peer to fetch and keep the chunks has a gap: a peer that restarts between its answer and the commit
forgets the promise, and deletes them. So the promise is a hold in Raft. Every member fetches what the state names and
tells the others what it has; the commit is refused unless the hold still stands, and takes the chunks over in the same
entry.

A restarting member replays old states, and acting on one would delete newer tables. Nothing is deleted until it has
caught up.

## Reads at an origin

A follower's table may be behind, and a deposed leader's without knowing. Each read first commits an empty command, and
waits until the table has reached the head of that moment. Concurrent reads share one entry. On a local cluster on a
busy machine that took 6 and 13 ms. Without a majority the read fails; subscribers are the place for reads that may be
stale.

## Retention

- A snapshot pins the log after it, so the log can be dropped only if snapshots are renewed. Age triggers a fresh one
  as size does.
- The previous version's snapshot may be almost as old as the retention when it is replaced. It is pinned for one more
  period, so that a rollback is possible when it is most likely. The log can thus reach twice the retention.
- Where the log starts is in the catalog. Moving it whenever it could move would have sent the fleet ten catalogs a
  second from the third day on, which no short test shows. It moves once a minute.

Twenty refreshes of a 22 MB table, about 7 s apart, with `local up --relays 1 --subscribers 2 --log-retention 20s` and
one write between refreshes, in one run on a busy machine:

| After version | Origin's disk | Relay's | Subscriber's | Resident: publishing origin, other origin, relay, subscriber |
|---|---|---|---|---|
| 1 | 10 MiB | 9 | 9 | 639, 377, 150, 175 MiB |
| 5 | 45 | 18 | 10 | 853, 485, 204, 176 |
| 11 | 45 | 18 | 10 | 875, 502, 255, 182 |
| 21 | 36 | 18 | 10 | 892, 529, 258, 171 |
| 50 s later | 11 | 9 | 9 | |

Disk is level from the fifth. Each origin held one table of 24 MB after every rollout. The origins' resident memory
still rose by 2 to 3 MiB a refresh over the last ten; this run is too short to tell a heap that is still being touched
for the first time from a leak.
