# Table servers

## The problem

Every origin holds every table, and one of them does a whole build. At the harder target that is 135 GB on each, on the machines that
must also commit writes. A prototype built a table in 62, 37 and 18 s on one, two and four workers, with digests that added up. So the
work divides by group. What was missing is everything around it: who holds a group, who vouches for it, and what happens when they fail.

## What others do

Aurora cuts a volume into segments of a fixed size, each with its own set of copies, and repairs by adding a copy before it drops one,
so a member that was only slow costs nothing ([its authors' account](https://aws.amazon.com/blogs/database/amazon-aurora-under-the-hood-quorum-membership/)).
Neon's pageservers follow a log that others order. Its change log shows where the danger is: a pageserver may delete nothing
until it has checked that it holds the latest generation. Both lessons are taken: fixed parts, and no deletion on an old word.

## The design

A table server is the origin's own table code (`OriginTables`, `ChunkKeeper`), run for a range of groups, on a feed from the tree.
It decides nothing. The origins ask it questions, and put the answers together. The ledger does not change.

| Question | Answer |
|---|---|
| The unit | A placed table has 16 **parts** of four groups. A server runs one store for each part that it holds |
| Placement | In the table's control state: for each part three servers, and perhaps a fourth that is joining. The catalog lists them, so hosts and relays know where chunks are |
| Links | Each server dials every origin, for each placed table. The origin sends its control state, and asks. The server answers, and says what it has stored |
| The log | A server follows an origin, and needs no admission. Relays are its last resort. It reports nothing up the tree, so no rollout counts it |
| Votes | Each origin asks for the parts' digests at its marks. Where a majority of each part's servers agrees, it adds them up, and casts the sum in its own tick, as it would its own table's |
| One position for all parts | The origin has the servers pause, takes the highest position, and has each go to exactly there, pin its state and go on. Snapshots, shard digests for a host's repair, and reads of keys in several parts all use this |
| Snapshots | One server of each part writes its chunks from the pinned state. The origin joins their lists into one ordinary manifest. Hosts and relays see no difference |
| Chunks | Origins keep the manifests, and servers the chunks of their parts. Servers are the roots of the swarm |
| Checks | The leader asks a server for the rows that a write needs, each with its position, and lays over each row the recent writes after that position |
| Sweeps | The leader asks a server of the part whether some shards hold an expired tag |
| Repair of memory | As on a host: by the agreed digest, the other servers' shard digests, and the chain |
| A lost server | After a minute of silence the leader has another join each of its parts. The same step evens out the load |

### Options that lost

| Option | Why not |
|---|---|
| One store for all of a server's groups | A move would reload the whole server, or need a store that can gain and lose groups while it votes. Fixed parts cost each batch being read once for each part |
| 64 parts | Four times that cost, for more than 48 servers to a table, which nothing needs |
| Servers' votes as Raft entries | Thirty more tickers in the log, and a change of the ledger. Origins already vote, so they can vote for the sum |
| Each part cut at its own position | Every reader of a manifest would have to learn that |
| Origins keep the chunks | No change to the swarm, but each snapshot would cross the links and disks that commit writes |
| Checks run on the servers | A write spans parts, and the recent writes are at the leader |

## Invariants

1. **Applying an entry never reads a table,** and never waits for a server.
2. **A server's state is a function of hashed chunks and the chained log.** So an old or empty disk makes it late, never wrong, and it needs no safe start.
3. **One history.** A server answers only while its stream's catalog is in the epoch of the question, and its rows have not forked from that catalog. Rows that have are dropped and loaded again.
4. **A digest goes out only if, for every part, a majority of its three servers gave the same** for that version and position, and then a majority of origins cast the sum. A joining server has no vote.
5. **A snapshot is one state.** All its parts are at one position, and each part's digest there was given by a majority of its servers before its chunks were written.
6. **A manifest is committed only once its chunks are durable on a majority of each part's servers,** and it is itself durable on a majority of origins. The hold that carries it is taken before they are counted.
7. **A part changes one server at a time, and only to one that has everything.** The command that swaps names the manifests that the newcomer has stored, and is refused unless those cover all that is retained, holds included. So a count under 6 cannot be undone by a swap.
8. **A server deletes nothing on an old word.** It deletes only what its control state does not retain and is older than that state's live snapshot or its retained log. No later state names that, and an earlier one lets less go.
9. **A check sees the head.** A row must be of the leader's live version. At position p it counts only if the leader still has every write after p, and has noted where every write up to p was saved. Otherwise it asks again.
10. **Silence costs time alone.** With no answer from a part, only writes with an `increment` or `set_tags` in that part are refused, as `table_behind`. With no majority in some part, no digest is agreed and no snapshot is cut, hosts go on following the log, and `check` says so.
11. **A read at an origin is one state, at or past the head when it was asked.**
12. **A build reads one agreed state.** Whole shards are checked against its digests at the origin, since a build may copy them into a new version.

## The attack on paper

A second reader found 16 counter-examples to the first draft. These changed the design:

| Attack | Answer |
|---|---|
| Origins on old disks tell a server that it holds no part, and it deletes the only copy. A full disk that lacks a manifest can never delete | Invariant 8 was "delete nothing while you lack a committed manifest, and only on a fresh word". Deleting only what is older than the live snapshot is one rule, and needs no round through Raft. A server that has given a part up keeps its chunks until the next snapshot |
| An operator empties servers in turn, going by `/readyz` | A server is ready only once it has every committed manifest of its parts. `check` names one that is not |
| A report of "stored" outlives the disk | All that a server has said ends with its link, and a name has one link |
| A server at the head has not switched to the live version | A question for rows names the version |
| A relay's fault would stop increments | Servers follow the origins |
| The origin that paused the servers freezes, or two pause at once | A pause lapses after 500 ms. The lowest stop holds, and no server goes back. Checks go on during a pause |
| A hold whose chunks died with their writer blocks every swap | The leader ends a hold whose chunks no server has had for 30 s |

These were covered already: a late copy of a swap (each placement names its revision); a hold that ends before the commit (the commit needs it);
a bit that flips while chunks are written (a scan hashes what it reads); a server that is ahead of a deposed leader (invariant 9);
`table_behind` as a write's outcome (it is the 429 that origins already give).

## Known limits of the design

- If all origins go back to old disks, the snapshot that they name may be one that the servers have deleted. The servers then keep what they have, and the table must be restored from a host's backup.
- A row's check trusts one server, as it trusts the leader's one table today.
- The servers' disks are not in a build's forecast of room.

## What was tried

| Trial | Result |
|---|---|
| `PlacedStoriesTest`, in the simulator | Twelve stories pass. With a server killed, frozen or emptied, no write takes 250 ms of simulated time |
| `rig sim --tables --placed --chains --slices --expiry` | Eight seeds pass. Twenty passed without `--chains`, before builds came |
| Three origins and four servers as processes, for 100 s. Eight faults: origins killed or frozen, and a server frozen, emptied or given an old disk | 190,120 increments were each counted once, at a host and at an origin. None of 436 reads of 40 keys was torn or stale after its write. Snapshots were cut every 22 s throughout |
| A publish of 600,000 rows over TLS, with a server killed during it | It went live |
| An erasure, with a retention of 20 s | The key left every disk within 90 s |

A first run of the second trial proved nothing: `write` reads all its input before it sends any, unless it has `--follow`.

A server's profile showed a third of its time in indexing each batch again for each part. The parts now share the index (`RecentIndexes`), which takes 4%.

`benchmarks/table-servers.sh` on one machine of 32 cores, with six servers and 20,000 changes a second. Times to the answer are in ms, as the range of three runs:

| Table | p50 | p99 | Worst |
|---|---|---|---|
| Held by the origins | 9.3 to 10.3 | 16 to 17 | 27 |
| Placed | 12.1 to 13.1 | 24 to 38 | 63 |
| A server frozen | 13.1 to 13.8 | 38 to 47 | 59 |
| A server killed and emptied | 12.8 to 20.2 | 26 to 87 | 134 |

Whether a cluster with no placed table pays for the boundary is not settled. Its p50 was 12.0 to 15.6 ms just before that change and 10.7 to 16.7 just after, on a noisy machine.
On a quieter one it was 9.4 to 11.2 before, and 11.0 to 11.7 with table servers and other changes since.

On four shared cores, a first publish of 600,000 rows took as long for a placed table as for another, and two later ones 1.3 times as long. With those cores saturated, copying 82 MB to the servers took 30 to 70 s, for a reason that was not traced.
Nothing has been run on separate machines, or with a table of more than about 100 MB.

## What is left, in order of worth

1. **Builds on the servers.** One origin still does a whole build, on rows that it fetches, so a placed table needs no origin's memory but builds no faster.
   The unit of work is already the partition, and its results add up: totals, differences, lists of chunks and findings.
   The origin would keep the checks, the seam, its one audit and the commit, and route each upload's segments to their parts unopened.
   That also brings back downloads during a build, and `publish --part`.
2. **A server takes the whole stream,** and a restart unpacks the log once for each part. It should ask for its groups, as a sliced host does.
3. **Relays keep every group,** though their children may hold few.
4. **`table place`** for an existing table. Today that takes a backup and a restore, or a `follow`.
5. **Operations:** a server's list of tables must follow replaced origins, as a relay's does ([known issue](../docs/known-issues.md)). Then units for systemd and Kubernetes, metrics at the origins and a dashboard, a list of servers before the first placed table, and placement by capacity.
6. **Large answers for a build share a link with the checks,** and each report repeats the stored manifests. Neither has been measured on a large table.
