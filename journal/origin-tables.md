# The origins' tables, chunks and log

## A whole table for each version in service

Origins must state a digest for the live version and the one going out, for as long as a rollout lasts, which
with `--hold` may be days. Each is a full table, kept by the same replica code that subscribers run, and loaded
from its snapshot. The cost is twice the table's memory during a rollout.

Staging the new version over the live table would cost only the rows that differ. It was not built: a stage is
made for one switch, not for being scanned, verified and repaired for days beside two others. Loading from the
snapshot also shows that the chunks which subscribers will get can be read.

Of a queue only the first and last versions are loaded. The retired table is kept until the live one has loaded,
because with no subscribers a rollout ends in half a second and writes are checked against a table.

## One origin's bad memory

A scan re-hashes rows against the table's own digests, which catches rot but not a wrong digest. Waiting until the
replica had matched an agreed digest past the scan's position was rejected: it may have been repaired in between,
leaving the scan wrong. The origin asks its peers for their digest at exactly the scan's position, and hands the scan
out only when a majority match.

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
