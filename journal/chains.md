# Versions as chains of deltas

**The problem.** Every stage of a refresh cost the whole table. One changed campaign took 69 s to publish, for a delta of 22 bytes, and each other origin and relay
was sent a whole snapshot. The reason was a rule: origins loaded each version from its snapshot, so that the digest which hosts compare with owed nothing to the delta.

## What keeps the digest honest

| Option | Verdict |
|---|---|
| The builder applies its own delta to the base's rows, and compares | Checks the encoding, but not the store's staging, which origins and hosts share. All would agree on one wrong table |
| Origins stop their tables at the delta's position | Stops the checking of writes |
| **The builder rolls the changed whole rows to wherever a majority has staged the delta** | Chosen. It rereads only rows that the log touched meanwhile. The price is that origins stage before the commit, not beside the hosts |

The witness spills both the old and the new row. Keeping the base's scan open would spare the old ones, but pins the table's memory for the whole staging. Side by side, the second row compresses to almost nothing.

## Finding the keys that differ

The prototype needed a stamp by position, and no version since the cut. One rule removed both limits: a row that equals the printed table's stays equal to the base's,
unless a delta between the two versions names it, or the stamp and the printed table disagree about one of its changes. Where nothing is known, a partition is compared whole, so prints never decide what is right.

Whether a delta pays is found by trying: eight partitions show the trend, and a rewrite then starts again as a snapshot.

## Rollbacks

| Option | Verdict |
|---|---|
| Store the replaced rows with each build, as the prototype did | A tenth of a snapshot more to write and copy for each 10% build, and one more place for erased rows. Not built |
| **Share the restored chain, and build the delta back from the two tables in memory** | Chosen, as origins keep the version before anyway. Later than that, the chain is read from disk, which costs the table's size in processor time but not on the wire |

## Lines that have not changed

| Option | Verdict |
|---|---|
| The command keeps a cache from line to print | Works for any writer, but needs a folder that outlives the job, and misses every row that the log has changed since the last run. Not built |
| **The origin also offers the print of each row's exported line** | Chosen: no state. It helps only a job that copies such lines unchanged. Others are parsed as before |

## Wrong guesses

- **That a rollback's chain alone describes it.** It ends before the cuts that were taken under the undone version, so an export of such a cut silently gave the rollback's rows. The property test found it before it was used. A version now records where it was built.
- **That a version in memory can be scanned.** A scan waits for a majority to share its digest, and restarted origins do not keep the version before. The rollback would have waited for half an hour.
- **That the simulator's model had a rollback's rows only from its build on.** A host that switches to kept rows serves them at an earlier position. The model was wrong, not the host.
- **That a first publish idled for want of marks.** Its questions to the peers backed off to 3 s each. They are now asked every 50 ms while the earlier ones stay open. This was not timed by itself.

## Rewrites

The catalog now names a rewrite's instalments, so hosts download during the build. In the bulk simulator, a build that writes slower than the wire leaves under 5% of a table to fetch at the commit (`PrefetchTest`).
The most that this can save is the length of the build. A refused build's bytes now reach hosts' disks, though never their memory, so one that looks like another table is not sent ahead.

## The audit

It outlasted a small build: 1.0 to 1.3 s beyond builds of 0.3 to 0.6 s, at 300,000 rows on a busy machine. It now picks its changes from the log on all workers, and for changed rows alone only those of their keys.

Reading only the sampled keys of each partition was tried and dropped. On 100,000 rows a dry run's workers took 823 to 936 ms for 874 to 1,151: the chunk must be unpacked either way.

## The heap

A build's budget counted text, and a small row is nearly all objects. It now counts rows too, at most three million at once. Rows that equal their prints get no object at all, and prints stay on disk.

A 10% refresh of 20 million rows of 38 bytes, in a heap of 2 GB on a starved machine, went through with 60 allocation stalls, and no write waited over 0.9 s. That is one run, and larger tables were not run.

## Measured

A million rows on an idle machine of 32 cores, on loopback, with `benchmarks/refresh.py`. The two commits ran in turn. Seconds until all serve:

| What | 0.3.0 | Now | Sent by the origins, 0.3.0 | Now |
|---|---|---|---|---|
| The first table | 16.9, 10.5, 10.0 | 11.3, 10.8, 10.9 | 851 MB | 855 MB |
| 1% changed, from those rows alone | | 2.5, 2.5, 2.6 | | 0.5 MB |
| 1% changed, from a whole file | Not run | 5.6, 5.2, 4.9 | | 0.5 MB |
| 10% changed, from a whole file | 11.3, 9.5, 9.5 | 9.8, 9.5, 10.1 | 875 MB | 4.6 MB |
| Its rollback | 4.6, 4.5, 4.3 | 1.7, 1.4, 1.8 | 855 MB | 2.6 MB |
| All origins restarted, until an increment is saved | 4.5, 4.1, 4.1 | 5.3, 5.0, 5.2 | | |

The bytes fell as planned, and the time of a 10% build did not. By the origin's own steps, in ms:

| Step of the 10% build | 0.3.0 | Now |
|---|---|---|
| Upload | 2,374 to 2,798 | 2,780 to 3,170 |
| Matching lines, and the build | 1,896 to 2,944 | 789 to 922 |
| The audit, beyond the build | 0 | 191 to 314 |
| Staging at a majority, and the witness | | 570 to 625 |

- **Leaving lines unparsed gained no time.** The upload is slower than before. One thread cuts the single file into lines, and the command now waits for 16 MB of prints first. Which of them binds was not profiled, nor was the command's processor time measured.
- **The witness costs about half of what the build saves** at this size, with twelve idle cores for a whole build.
- About 5 s lie outside these steps: the command's start, and the hosts' staging.
- The restart loaded four deltas and 118,000 changes in 2.2 s, against a fresh snapshot in 1.4. The two runs' steps differed, so that is not the chain's cost alone.
- A first publish waited as long for the leader as before, about 1.4 s. Its long idle had been seen only on busy cores.

## Not built

The log since a cut is still sorted at the publish, not while the job runs. A rewrite's upload and build do not overlap, as any partition may get the last row.
Restarted origins still load their whole table before they check an increment.
