# Builds and rollbacks over a long log

## The problem

After [the first round of work](build-cost.md), three things still grew with the log or cost too much. A rollback after four hours at 20,000 changes a second would have taken 20 minutes.
A build of one row unpacked every batch since its cut, which made 9 s for an hour. And a rewrite cost an origin only a quarter less processor than in 0.4.1, where half was asked. No run had reached a billion changes.

The benchmarks have the results, for [builds](../docs/benchmarks.md#builds) and for [a long log](../docs/benchmarks.md#a-long-log). Figures on this page are single runs on four cores of a busy machine unless they say otherwise, so only their ratios count.

## A late rollback

| Option | Outcome |
|---|---|
| Keep the version before in memory for 48 hours | It doubles every origin's memory after a rewrite |
| Give the retired version fresh snapshots, as the live one gets | Not built. Builds with deadlines and reads of the past need its old chain, and a fault in one roll would spoil the only copy |
| Each origin rolls its own copy | Three times the work, and some of it at the leader |
| **One origin rolls a copy, which a hold keeps on a majority** | Chosen. If the copy is lost, has no room or lags, a rollback only takes longer |

At first a rollback still wrote a snapshot of its own from that copy. On eight quiet cores that took 7 s, against 25 in 0.4.1 and 11 for a rewrite.
But on two cores that also took 20,000 changes a second, it took 29 s where a rollback with no log took 3. The time was no longer the log's: a cold process read, compared and packed 500,000 rows on one starved thread.
So a rollback's chain now starts from the copy itself. That is the one change to the replicated state, and it waits for `release-5`. If the copy is let go before the commit, the same empty delta follows the version's own chain.

**That gained less than expected.** On the same two cores, 16 million changes late, the rollback was accepted after 21 s and served after 33, against 3 and 11 with no log. 0.4.1 took 55 and 114.

A profile showed no time in the log. Of the origin's 43 s of processor, on one core, 13 went to a delta back from the live table, which was written to its end and then dropped. The compiler took 11 more.
A delta pays up to two thirds of its chain, but was given up early only at 1.2 times that. The log had made a quarter of the two versions' tags alike, which put this delta between the two.
The margin now shrinks as partitions add up (`DeltaPass.margin`), so the waste is at most 1.6 partitions divided by the excess. With that change alone, the same rollback was accepted after 2.6 s and served after 8.6, against 3.7 and 10.8 with no log.
A delta that does pay still costs a pass over the rows before the commit. Committing first and adding it later would end that wait, and was not built.

Hosts replay the log since the copy, so it is made after one change for each row, and no longer two. The price is paid whether or not anyone rolls back.
A roll of four million rows over eight million changes took about 17 s on two quiet threads. By that, a table at 20,000 changes a second costs one origin about a tenth of a core, and each origin's disk 5 MB/s. That is under half of what the live version's snapshots write.

The roll of a placed table runs on its servers, which has not been tried on real processes. Only the default target is rolled. `--to` an older version still pays for its log, at about 0.8 µs for each small change and 3 µs for the rig's.

## One row

Decoding was already skipped, and half of what was left was zstd, so a faster scan could at best have doubled the speed.

| Option | Outcome |
|---|---|
| Each key's last change, in memory | Useless: after an hour of Zipf traffic most keys have changed |
| A Bloom filter for each 8,192 changes | Two bytes a change. Reckoned: a thousand keys would already need 70% of the log |
| **32 bits of each change's key hash, in log order** | Chosen. Four bytes a change, exact to the batch, and a search is a scan of an array |
| The same as a stored format | It would need migration and repair. As scratch files it is only a saving, and a chore refills it after a restart |

One row after 20 million changes took 1.0 s, against 0.6 with no log. The scan still grows with the log, by four bytes a change.

**It does not help a large build.** 1% of the rows have changes in most batches, so that build unpacks them all, at 0.3 µs a change. Nor does it reach back past 268 million changes, or exist on table servers, which read only their groups.

## A rewrite's processor time

The first round's 27% was measured on 24 cores, where the new code ran 23 threads against 12. On eight cores for both, and with the changes below, it is 50%. How much of that is the method was not measured.

Samples of a profiler at 1.5 million rows, each about 4 ms. The later run's machine was a quarter slower, going by stages that had not changed.

| Stage | Before | After | Why |
|---|---|---|---|
| Writing each chunk's list of names | 174 | 95 | A chunk of 1.15 MB has a thousand rows and over ten thousand names. Chunks of a build now hold up to 5.8 MB |
| Reading it, and looking its names up | 391 | 142 | Hosts gain that too |
| The ends of partitions, spelled out and packed on one thread | 152 | 0 | A partition is now cut evenly |
| The snapshot's size, MB | 425 | 384 | |

At ten million rows a shard is already 2.7 MB, so the gain is about half of this, and from 20 million there is none.

With three changes for each row to roll, the workers took 6,600 samples before and 6,300 after, on a machine that was about an eighth slower. Two changes share that, and were not timed apart:

- **A removal made its row be spelled out,** since it may also drop expired tags. A row with no deadline now stays packed, as it does in the store. Rows from stored chunks could not find their names either, and so took the slow way.
- **A partition's log is applied a few keys at a time** (`KeyRuns`). The guess was that cache misses on decoded changes dominated. They did not: it mostly moved time between stages. What it does give is a row that is copied once for 8 MB of log, and not for 2.

## What stands in the way

An origin now spends 12.5 s on a million rows of 1 KB, against a floor of about 2. By the same profile:

| Share | Where | Why it stays |
|---|---|---|
| 15% | Hashing each row three times: as uploaded, as the base, and as staged | Each is an independent check. Seals could stand in for the base's once no delta is wanted, for 5%, but erased rows are still copied from it |
| 17% | Giving rows the chunk's ids, and then the table's | A chunk must stand alone, and list no erased row's names |
| 10% | The collector, and zeroing | A chunk is copied through several arrays |
| 11% | The compiler | Once for each process |
| 15% | Files, sockets and SHA-256 | |

A change costs about 3 µs to roll, of which the spill's zstd is 0.7. Leaving it uncompressed would write 380 GB for 48 hours of log.
**The command now costs more than the origin,** at 15 s a million rows, and was not worked on. A snapshot that is cut from memory costs 4.5 s a million, as it still spells every row.

## A build of 100,000 changed rows

It took 5.9 s until hosts served it, against a target of 3. We profiled three such builds in a row on one origin with 500,000 rows. Samples are of 5 ms, from the third.

| Where | Before | After | What was tried |
|---|---|---|---|
| Recording which tags the build changed | 465 | 135 | It put both rows into hash maps. It now walks their sorted tags once |
| Keeping both rows for the staged digest's check | 214 | 188 | Nothing. Most is zstd, on all workers |
| The whole pass over the rows | 942 | 547 | |
| The command's hash of each line | 47 of 1,025 | Not profiled again | It is skipped where the origin has sent no prints |
| The command's upload, in seconds | 1.5, 1.5, 1.8 | 1.5, 1.2, 1.4 | **Not kept:** a start-up cache that was trained on the very same file. One trained on 3,000 rows gave 1.3, 1.8 and 2.0, and both used more processor in most runs |

On three busy cores the pass went from 4.9, 4.2 and 5.2 s to 3.7, 2.7 and 3.0. **The whole was not timed again on an idle machine, and the target stays missed.**
Before the change it had taken 1.1 s to upload, 1.5 to build, 0.7 for the origins' staging, 1.1 for the command's start and short steps, and 1.4 for the hosts and their reports. So even a free pass would leave 4.3 s.
These run one after another. The command is always cold, hosts stage only once the origins have, and their share of the processor starts at a quarter of a core. Reaching 3 s needs those stages to overlap.

Our one try at ten million rows ran a fleet of each release on one machine, to take turns at the timed steps. Their first tables took 145 and 141 s side by side, and it ran out of time before any small build was timed.

The emptied origin's copy has [its own page](old-log.md#why-real-processes-did-not-fill-the-link).

## The long runs

| Run | Result |
|---|---|
| 80 GB of log, as 80 million deletes with keys of 1 KB (93f454c0d) | A build from the held cut passed in 221 s on two workers, and a rollback in 2 s. Before the rolled copy, each took 9 minutes on shared cores. 0.4.1 failed both |
| `benchmarks/long_log.py billion`: 1,010,000,000 changes to 100,000 rows (93f454c0d) | A host's rows matched their arithmetic after a restart, a rollback, a build from the cut at 0, and a backup and restore. The rollback took 2.0 s, and the build 149 s on eight shared cores |
| Three origins under single-change writes and 10,000 changes a second, before those changes too | The leader was frozen twice and killed twice, the rolling origin lost its disk twice, and all were killed once. A rollback with that origin down gave the same rows as the first build rolled through all 3 million changes |

The first two ran before the changes to the delta's margin, the record of edits and the far copy. Their floods shared three cores for an hour, and their origins were stopped for 26 minutes before the builds. 48 hours at 20,000 a second are 3.5 billion changes and 350 GB, which nothing has run. By the rig's 3 µs, a build over them takes 25 minutes on eight cores, and 150 GB of scratch.
