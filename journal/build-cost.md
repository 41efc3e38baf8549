# What a build costs

[The next round](long-log.md) closed most of what this page leaves open.

## The problem

On release 0.4.1, builds and rollbacks failed past 70 GB of log. One changed row took 41 s after an hour's log. A rewrite cost an origin 23 s of processor for a million
rows of 1 KB, against a floor of about 2, and used at most 12 threads. On 972 hosts, none had a byte of a rewrite before its commit.

## Results

A quiet machine of 32 virtual cores ran 0.4.1 and this code in turn, three times each: one origin on 24 cores with 8 GB of heap, and the command on eight. The table has four
million rows of 1 KB, and the log eight million changes to Zipf keys, from eight sources. The rollback follows a restart, and a counter checks its result.

| | 0.4.1, s | Now | The origin's processor, s | Now |
|---|---|---|---|---|
| A first build | 18.2, 13.5, 11.9 | 14.8, 12.5, 12.3 | 91, 71, 70 | 59, 54, 52 |
| A rewrite | 21.6, 16.8, 15.6 | 20.1, 17.3, 15.3 | 158, 132, 119 | 102, 97, 95 |
| A rewrite by offsets, with the log, as a dry run | 28.3, 25.3, 24.0 | 16.1, 13.9, 13.4 | 234, 208, 202 | 124, 113, 113 |
| One row, with the log, as a dry run | 5.0, 4.1, 3.6 | 1.4, 1.1, 1.1 | 40, 34, 31 | 5, 6, 6 |
| A late rollback, until the origin reads it | 23.4, 18.5, 20.4 | 11.3, 11.1, 9.5 | 40, 40, 39, to the commit | 111, 101, 94 |

**A rewrite with no log is no faster there, and its processor time fell by a quarter, not by half.** Half of its time is the upload, which waits for the command: 55 to 65 s
of processor on eight cores, as before. The build itself went from 8.8, 6.0 and 5.3 s to 6.6, 5.5 and 4.6, on twice the threads. That machine was not profiled.
Its cores are probably pairs of hardware threads, and 23 workers start in code that is yet to be compiled.

## Each row

Processor seconds for a million rows, in a rewrite of two million on four cores of a busy machine, by a sampling profiler. Two runs of 0.4.1 show the noise; the second ran
next to this code's. Each change has a stage of its own, so its row is its gain by itself.

| Stage | 0.4.1 | Now | What changed |
|---|---|---|---|
| Read, check and hash the upload | 4.4, 5.5 | 1.8 | One pass over ids and numbers. The command sends the sum of its rows' digests, so their text is not needed |
| Compare, and try deltas | 3.6, 4.7 | 1.0 | The verdict comes after 4 MB, and not 32 partitions. After it, digests count the changed rows |
| Pack chunks | 3.3, 3.9 | 2.0 | A worker keeps the names' order between chunks |
| zstd | 2.5, 3.1 | 0.7 | Packed numbers did not compress at all: 336,147 bytes became 336,153. One piece in 16 is now tried |
| Prints | 1.5, 2.2 | 0.1 | Only a sample, unless the upload finds its rows there |
| Scan the base | 1.3, 1.5 | 1.3 | |
| Stage the version | 2.2, 2.9 | 2.4 | |
| Files, sockets and SHA-256 | 2.2, 2.4 | 1.9 | |
| The compiler, which is 5 s for a process | 2.7, 3.3 | 2.8 | |
| The rest | 3.0, 3.2 | 2.4 | |
| **The origin** | **26.7, 32.7** | **16.4** | |
| Its workers alone | 18.2, 22.6 | 8.1 | |
| **The command,** with 2.7 for unpacking its input | **18.2, 20.0** | **17.1** | It skips zstd, and hashes lines only where it has prints. It now works out digests |

What stands in the way is flat: no stage is over 2.8. The command's 11 for parsing and packing are a dozen loops of 0.4 to 1.9 each, over 47 tags.

## Each logged change

| Option | Outcome |
|---|---|
| Decode only the wanted keys' changes, once for a build and its audit | Chosen. 4.2 µs a change became 0.7 above, and 0.3 on four cores, of which 0.15 is zstd |
| An index of offsets | Chosen. The search took 4.6 to 6.3 s, and takes 0.3 to 0.4 |
| A binary search over the log, with no index | Replays and sources that go back leave offsets out of order |
| An index on disk | Not needed yet. It costs the first build after a restart one pass |
| Larger segments and pieces, changes copied undecoded, a draft that hashes its names, and splicing into packed rows | Chosen, and not timed apart. A rewrite with the log costs 16 to 22 s more than one without, against 76 to 83. The dry run stages nothing, so both are too low |
| Joining a key's changes while sorting | Not tried. Deadlines, crossings and misfits each need them apart |

**The log's length still counts.** A batch is compressed whole, so one row's changes cost unpacking all. On four busy cores, one row took 0.9 s more after eight million
changes, which makes 9 s for an hour at 20,000 a second, against a target of 5. The quiet machine read 26 million a second, which makes 3.5 s. An audit that confirms nothing also reads up to 50 million changes before the stamp.

A late rollback was first meant to keep its delta where that pays. But origins take only a chain's deltas, so each would still replay the log, and it now always gets a snapshot.
With one worker, eight million changes took 38 s, which makes 20 minutes for four hours. **So a small table's late rollback is as slow as a rewrite from a cut of that age,
and far slower than one with no log.** The cure is to roll the previous version's snapshot forward in the background.

## Limits

| Limit | Now |
|---|---|
| 2^24 segments in a spill, whose index was in the heap | The index goes into the file. A run towards 80 GB of log was stopped at 57 GB for lack of time, before its build, so only `SpillTest` shows this |
| 30 minutes for any wait, such as for the log to be sorted | None for work in the process, so a disk that hangs now stalls a build until its command gives up. A copy gets more time for a larger table |
| Six hours for a restore or a standby's first copy | None |
| Prints in the command's heap | Half of it. 24 million rows publish twice in 1 GiB |
| Copies of each part of an upload to S3 | One, and only as many parts as fit. Not run at a size where that matters |
| A shard must fit in a chunk | Stated as 1 TB for a table |

## Cores and memory

Tasks were weighed at three times their text, which is about five times what packed rows take. They are now weighed by what the finished ones held. This has not run with the partitions of
100 million rows. A partition is still the smallest unit, so a billion small rows in one table are built one or two partitions at a time.

With eight busy processes on the origin's two cores, a rewrite of 200,000 rows took 103 s, and its slowest write 437 ms. With workers of ordinary priority to fall back on, it took
30 s, and 185 ms. Each is one run. Two earlier runs showed writes of over 20 s; their writer shared one core with the command and a flood.

## Hosts download during the build

Whether a build is a rewrite was judged by unfinished partitions, whose snapshot is written before their delta. With three origins, a relay, a host and the partitions of a 10 GB table,
0.4.1 had sent the host nothing by the commit in two rewrites of six. Now the host had 46 to 86 MB of about 90 in all six.

## What failed

- **Keeping the upload's ids in chunks** would save about 1 s a million. It was not taken: the list would keep an erased row's names, and an unsorted list compresses worse. Names are an eighth of a small chunk.
- **A second attempt gives the same names other ids.** Splicing finds a tag by its id, and would have added it twice. Such an upload's names are now found by their text.
- **The new draft lost a line** that had changed meanwhile, by which a resent increment finds its window. Counters could differ by the path that applied them. A second reader saw it, and `RowEditorTest` now holds it.
- **A build that killed one origin** still goes to a second if the first stays down. `BadNightsTest` demands that a publish outlive a lost machine, and the command cannot tell the two apart.

## For table servers

Every pass over rows is a function of one partition, and its results add up: totals, differences, chunks, findings and the witness's gain. All of them go through `Workers.eachPartition`,
and read the log through `Log.read`. A server can build its groups by narrowing those two. Neither is narrowed yet.
