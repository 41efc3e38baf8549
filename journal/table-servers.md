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
8. **A server deletes nothing on an old word.** It deletes only what its control state does not retain and is older than that state's live snapshot or its retained log. No later state names that, and an earlier one lets less go. It also deletes a build that it saw on its way and then let go uncommitted, within one history.
9. **A check sees the head.** A row must be of the leader's live version. At position p it counts only if the leader still has every write after p, and has noted where every write up to p was saved. Otherwise it asks again.
10. **Silence costs time alone.** With no answer from a part, only writes with an `increment` or `set_tags` in that part are refused, as `table_behind`. With no majority in some part, no digest is agreed and no snapshot is cut, hosts go on following the log, and `check` says so.
11. **A read at an origin is one state, at or past the head when it was asked.**
12. **A build reads one agreed state.** Each [builder](divided-builds.md) is among the servers that agreed on it, since a build may copy whole shards into a new version.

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


## What was tried

| Trial | Result |
|---|---|
| `PlacedStoriesTest`, in the simulator | Twelve stories pass. With a server killed, frozen or emptied, no write takes 250 ms of simulated time |
| `rig sim --tables --placed --chains --slices --expiry` | Eight seeds pass. Twenty passed without `--chains`, before builds came |
| Three origins and four servers as processes, for 100 s. Eight faults: origins killed or frozen, and a server frozen, emptied or given an old disk | 190,120 increments were each counted once, at a host and at an origin. None of 436 reads of 40 keys was torn or stale after its write. Snapshots were cut every 22 s throughout |
| A publish of 600,000 rows over TLS, with a server killed during it | It went live |
| An erasure, with a retention of 20 s | The key left every disk within 90 s |

A first run of the second trial proved nothing: `write` reads all its input before it sends any, unless it has `--follow`.

A server's profile showed a third of its time in indexing each batch again for each part. Sharing the index cut that to 4%, and [excerpts](#each-part-takes-its-own-excerpts) have since replaced that.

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


## Each part takes its own excerpts

A server took the whole stream, and each of its parts unpacked all of it. Now each part has a `Follower` of its four groups, with a folder of its own.

| Option | Why, or why not |
|---|---|
| One feed for all of a server's groups | Fewer links. But each move would change its selection, and so break the stream and drop the log of parts that stay. Each part would still unpack the others' changes |
| One feed for each part | Chosen. A part is then a sliced host, and `RecentIndexes` went. The origins send three copies of the log in all, where they sent one to each server. It costs them 48 children for each table, and makes the simulator's stories slower |

The bytes follow from the design, and the gain in time was not measured by itself.
A server with no part has no stream, so it asks the directory for the origins, and keeps their addresses on disk. It had missed replaced origins because its directory never heard of the catalogs that it held.

## Who keeps chunks

| Node | Before | Now |
|---|---|---|
| A server | It also fetched the whole of a build that was coming, by a slip | Its parts |
| A relay | All, and two relays of each zone fetched for the rest | The slices of its hosts. Hosts pick relays by a hash of their own names, so every relay would soon have had every slice. For chunks they now pick among their slice's share of the zone's relays. Anything else is fetched when a child asks for it |
| An origin | What it wrote, and all that an export read | Manifests. What it reads passes through memory, and what it had is deleted once all three servers of every part have it |

A relay as a pure cache would have been simpler. It lost because a relay's copy is what saves a part whose three disks are lost.

The first export through memory took 154 s for 400,000 rows, against 3 s from the origin's own disk. Unit tests passed; the audit's `calm` showed it, as its last step took 140 s.
Each chunk was a download of its own, which dialled the other origins first and waited 2 s for them. A reader now keeps its links to the servers and asks no origin. It then took 11 to 23 s against 7, on four cores that a compiler shared.

An export also relied on its open download to keep the chunks, which works only on the node that has them. It hung once its cut had expired. Its hold now names the manifests.

## Placing a table that is in use

The table's control state gets a phase. While it is `COPYING`, servers load and report as usual, and the origins answer. The catalog lists no server, so servers fetch from the origins and nobody else notices.
The hand-over is invariant 7 again: the command names what all servers have stored, and is refused unless that is all that is retained. It is also refused during a build, which reads the origin's own rows.
The origin keeps its rows 5 s longer, for writes that had come and asked no server.

Closing the table and opening it again as a placed one would have needed no `MovableRows`. It lost because writes would have stopped meanwhile.
Two first guesses were wrong. Any hold for replication blocked the hand-over, but a snapshot that is kept for a rollback has one for good. And exports blocked it, which a standby could have done without end.

`default` can be placed too. That let the audit's older scenarios, which know no other table, run on servers. They found at once that its builds reached no route.

## What grows with size

Reckoned for 400 GB of the rig's rows, which take about 135 GB of memory. Their snapshots took 28% of their size, so about 112 GB.

| What | At that size | Done |
|---|---|---|
| Shares | A table has 48 copies of parts. With 24 to 47 servers some hold an eighth: 17 GB of memory and 14 GB of disk, before any second version. With 48, half of that | The manual names the counts that divide evenly |
| A lost server | In a run on many machines, the only other server of its region took all its parts, and went from 8 to 19 GB | A server joins only what it has room for, and the leader offers the rest elsewhere. The server decides, as ten tables' placements would all count on the same free memory. A cap on the number of parts needed no sizes, but would have given up separate zones where there was room |
| "Lost" chunks | A manifest counted as lost if no server had all of a part after 30 s. Copying or reading back gigabytes takes longer, so builds would have failed and `check` cried wolf | It is lost only if each server's download has stood still for 30 s |
| Moves during a build | A part could leave the server that was building it | They wait for the build |
| A restore | It created the table on the origins | It places the table first, if the backup's was placed |
| Manifests | At most 4,096 chunks, or 300 KB. A chunk has 24 MB of rows | Nothing |
| Reports and votes | 48 parts, ten times a second. With 50 retained manifests, 0.8 MB/s at each origin for a busy table | Nothing |
| Sweeps and pins | By the shard and by the part | Nothing |

## Under faults

`benchmarks/server_faults.py` times increments, from when they were due, while servers fail.

On four shared cores, with four servers, 300,000 rows and 2,000 changes a second, the slowest write took this many ms. The second run had its folders in memory.

| Placed | Killed | Frozen | Cut off | Slow link | Slow processor | Emptied | Old disk | Added | Removed | Backup | Cold host |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 100 | 57 | 77 | 52 | 58 | 52 | 269 | 3,232 | 522 | 2,079 | 1,748 | 4,595 |
| 2,793 | | | | | | 90 | 87 | | | | |

Other work took up to half of those cores in both runs, so the large figures settle nothing. A writer waits for each answer, and falls behind once one takes over 40 ms: in the second run, the one writer that was examined had no single write over 0.4 s.
All 366,920 increments of the first run were counted once. An earlier try with 1.5 million rows, six servers and 8,000 changes a second saturated the cores, mostly with compiling, and was stopped once the table was placed.

On an idle machine [no write took over 105 ms](../docs/benchmarks.md#table-servers) while a table was placed, or a server was killed, frozen or emptied. The other steps were not timed there.

| Check | Result |
|---|---|
| `python3 -m audit --placed`, once each, with 4 to 8 faults on four cores | `mixed`, `disks` and `tables` pass |
| The same, `erasure` and `calm` | The first failed, and the second missed three planted faults. See [the later runs](audit-on-table-servers.md) |
| `rig sim --tables --placing --slices --chains` | Four seeds pass |
| A build in two parts, while a server joined and another was removed | Every row was right, an erased one too |

## What is left, in order of worth

1. **A table's growth and its builds are not held to a server's memory.** Only joins are. The first placement of a table that is moved does not know its size either.
2. **Sixteen parts** make 30 servers no better than 24 for one table.
3. **A relay's full disk** sends its hosts to the servers, and it drops nothing to make room. With two relays in a zone, each keeps all that the zone's hosts hold.
4. **A snapshot is cut with no look at the servers' disks,** and one whose writer leaves its part meanwhile is cut again.
5. **A server that gives up a part keeps its chunks** until the next snapshot.
6. **An export or a backup goes through one origin.** A subscriber's backup does not say that its table was placed.
7. **There is no way back** from table servers but a restore.
