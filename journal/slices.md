# Slices

A host with a quarter of a table should use about a quarter of the memory, disk and download. It must still notice a wrong row, and nothing may take its part for the whole.

## Where rows are filtered

In the store, at its two doors: a chunk's rows as it is prepared, and a step's changes as they are grouped. Both have the key's hash already.
The table's digest is then the slice's, and scrubs, scans, stages, the version before and checkpoints needed almost no change.
Filtering at the relays would save the stream's bytes too, but each slice would need its own hash chain and its own frames. That was not built.

The slice is a field of `Node`. The roster, reports and swarm joins all carry a node, so canaries, `check`, adoption advice and the choice of peers got it with no new message.

## Digests

The plan was 64 digests in every agreed digest. These sizes are worked out, not measured, for one version, four agreed digests a second and thirty votes.

| Option | Added to each digest | Stream, for each host | Raft's log, for each mark voted on |
|---|---|---|---|
| All 64 groups, always | 1,024 B | 4 KB/s, also with no slice anywhere | 30 KB/s for each busy table |
| A host asks an origin for its slice's | 0 | 0, but 5,000 hosts ask, and one origin's bad memory is believed | 0 |
| **Split only where the roster's slices end** | 0 with no slices; 75 B for quarters | 300 B/s | 2 KB/s |

The roster is replicated, so the origins split alike and a majority still vouches for every part. The price is that a new slice has no digest until its first host is enrolled.
A first load does not wait for that, as manifests carry all 64.

## Restarting with another slice

| Option | Outcome |
|---|---|
| Load the new slice from the origins' chain, and reuse the chunks on disk | Keeps nothing once the origins have cut a fresh snapshot |
| Hold only the overlap until it is current, and then widen | Dropped on paper: the roster has by then forgotten the old slice's ends, so no digest could check the overlap |
| **Load the overlap, and repair the rest** | No new kind of step. The missing groups are damaged shards, and the host is not ready until the repair has matched an agreed digest |

The first version of that would have lost the overlap for minutes after each refresh: the checkpoint was still of the retired version, which has no chain to repair from. It now takes the noted deltas again first.

Chunks of the old slice were to be cut out of their files. A crash during that could have cost the checkpoint. Instead the host writes a checkpoint, and then drops each file that has such a chunk. It looks for them at every start, so nothing needs remembering.

## A slice with no host

Hosts that stop cleanly leave the roster, and a slice could vanish with `check` saying OK. Warning of every gap would alarm for ever in a fleet that holds a sample on purpose.
So the roster remembers the slices that have been held, until they are forgotten or the table is cut another way.

Canaries must cover the groups of hosts that are heard, and those of canaries that went silent. Without the second part, a build that killed one slice's only host would go on to the next wave.
Requiring every slice of the roster would let a long-dead one stop all builds.

## What went wrong

The simulator's first run found that a checkpoint of another slice left the remaining shards unreplaced, so its stage was never whole.
A story expected a widened host to wait once the origins were lost. It rightly took the rest from a relay that still had the old log.

## A rehearsal at 20 million rows

`benchmarks/slices.py 20000000` ran three times at aaa1d990, on 32 cores whose host was crowded: they waited 744 to 1,092 s for it in each run. A limit of 110 s cut two runs short.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| A host's memory, disk and download. The whole download is 377 to 380 MB | | 222 to 225, 96 and 94 to 95 MB | 222 to 225, 96 and 94 MB |
| The publish; a refresh of 1% | Cut short | 49 s; cut short | 33 s; 7.5 s |
| The quiet table's worst change at rest | 92 ms | 2,666 ms | 60 ms |
| The same in the publish; in the refresh | | 18,283 ms | 2,292 ms; 113 ms |

In the third run every row was right, and on one host. **The quiet table missed its 100 ms.** These runs cannot say how much of that is the crowded host's.
The probe also has one change under way at a time, so any round over 50 ms delays those after it, and its figures are upper bounds.

## With an open-loop probe

Each change is now sent when it is due. In two runs at 20 million rows, the quiet table's worst change in the publish took 78 and 120 ms. The host was also less crowded, so the runs do not separate the two causes.
At 200 million, at caa8a3a7, it took 203 ms: [a miss](benchmarks-0.4.md#slices). The cores waited 1,432 s for their host in that run of 390 s, so part of it may be the machine's. That was not shown.
