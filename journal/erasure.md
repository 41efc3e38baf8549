# Erasure

## The problem

A deleted user came back with any build that still held them, and their bytes stayed in snapshots, logs and Raft's files for as long as
nothing pushed them out. On a quiet cluster that was for ever. [The manual](../docs/reference/erasure.md) has the promises.

## What a build's row for an erased key becomes

The row must hold what was logged since the erasure, which may be a year ago, while the log goes back two days. These were weighed on paper:

| Way | Why not |
|---|---|
| Drop the build's row, and roll forward as usual | Loses what was logged between the erasure and the stamp |
| Refuse a build that holds an erased key | One stale warehouse row stops the night |
| Keep the log since the oldest erasure | The opposite of the aim |
| **Take the row from the base version** | Chosen |

An erasure resets the row in every version, and all get the same changes after it. So the base's row is the right one, at any stamp, and
a rollback is no special case. Only rows that differ from the base are hashed. A first table has no base, and takes the row from the log.

The seam audit had to learn of it too. A job that ignores erasures looks exactly like one that stands before them, and its publish was refused.

## Where the list lives

| Way | Why not |
|---|---|
| In the Raft snapshot | 24 MB a million keys, encoded on the thread that applies, for every 64 MiB of entries |
| Under each table's manifest, as first reserved | 5,000 bid servers would fetch it again with each snapshot, and each would hold the secret |
| **A manifest of its own, which only origins hold** | Chosen |

Applying notes one position. The leader folds the log into the list later, and the log is kept until it has. So a change pays one look at its operation,
whatever the size of the list. The price is that a subscriber's backup has no list. Its cursors carry the position of the last erasure, so `restore` asks for
a list and says if it is too old. After the loss of all origins, keys erased since the last list was backed up must be erased again.

HMAC-SHA256 takes 260 to 360 ns a key. SHA-256 of secret and key took 105, but is not a standard that an auditor knows. Looking a hash up by
interpolation cost more than making it: 1.1 to 1.4 us with the hash, against 0.7 to 0.9 with an index of buckets. Reading a million entries takes 20 to 55 ms.

## Which list a restore may trust

A review found three faults, each then seen in `ErasureCommandsNightsTest`:

| Fault | Now |
|---|---|
| `unerase` dropped the entry, so a restore with the newest list served the row from before the erasure | The entry stays, marked as lifted. Builds pass it over; a seed's table does not. It costs 24 bytes for good |
| Any other log's list made a subscriber's backup "complete" | A list must be of the same log, share the secret of the backup's own, or be a standby's |
| A standby that began before the first erasure drew its own secret, and its list was refused | `backup` writes into a standby's list which log it follows, and how far it has copied |

A standby has every erasure up to that position: the earlier ones came with its seed, and the others through the log. So its list can replace the backup's own, whatever the secrets.
Having every cluster store a secret from its start, for standbys to copy, was weighed on paper. It fails behind a primary of release 0.1, and does not help a subscriber's backup, which has no secret to compare.
A restored cluster makes no such claim on its former log, as it may have been restored with `--forget-erasures`.

## The disks

One rule does most of it, and needs no knowledge of erasures: no node keeps anything from before the origins' log. These broke it:

| Place | How long it stayed | Now |
|---|---|---|
| A log file | Until 16 MB had come | One hour's batches at most, and ended once its start is dropped |
| A subscriber's checkpoint, and the log since | Until the next refresh, or 32 MB of log | Replaced once it is older than the origins' log |
| A relay's sealed log | Until 32 later stretches | Dropped with the log |
| A retired version | Twice the retention: a snapshot could be one old when it was retired, and is then kept for one more | A snapshot that lacks an erasure is replaced after 12 hours |
| Raft's journal | By estimate some hours, as ticks fill it | Three snapshots and new files after an erasure, at a pace that follows the retention, so that a test can see it |
| Set-aside records | Until dismissed | The copy goes if it names the key. Dismissing it would have hidden a lost change whenever the match was false |

Codebooks are only in memory, and a chunk lists only the names that it uses.

`ErasureNightsTest` reads every file, and every zstd frame in it, for a row's key, a name and a value. It first requires that it finds them on each node.
Taking rules out showed that its first form missed two: its rollback made every subscriber write a checkpoint anyway, and no sealed log with the row was left to find. Both now have tests that fail without the rule.
It also found that an origin whose whole log had been dropped could not publish after a restart.

## What a million keys cost

`benchmarks/erasure.sh` alternates two lone origins with 200,000 rows of 1 KB. The 8 cores were shared with other work, at a load of 30 to 50 on 32, so
wall times say little. The figures are the origin's processor seconds, from before the index of buckets.

| Work | No erasures | A million | Sums |
|---|---|---|---|
| A publish that changes a tenth of the rows | 9.76, 9.66, 10.25 | 9.33, 9.78, 11.43 | +3% |
| One that rewrites all | 12.33, 9.77, 9.63 | 13.31, 11.26, 9.47 | +7% |
| 10,000 changes a second | 7.54, 6.92, 8.07 | 6.91, 7.83, 7.99 | +1% |
| A tenth, while the erasures are still in the log | 9.71, 11.37, 9.15 | 18.10, 10.60, 10.76 | +31% |

The last row misses the aim of a tenth. Its first run began a second after the million were written, and so includes folding them and rolling a snapshot through them.
The first baseline was a million deletes, against which erasures looked a third faster, probably because the seam audit weighs deletes, and passes erased keys over.

The median time to a change's answer was 8.5, 7.5 and 13.7 ms without erasures, and 13.9, 9.8 and 18.9 with. Nothing on a change's path reads the list, and the
origin with erasures always ran second, but the gap is unexplained. It needs an idle machine.
