# A refresh at 10 GB

**The problem.** Chains had cut a refresh's bytes but not its time, and nothing had been measured above 1 GB.
`benchmarks/refresh.py` now prints each stage's time, each process's processor time and the slowest change.

Times are single runs on a machine of 32 cores. The second run at 10 GB shared its host: its cores waited 251 s in all, against 8 s in the first.
Processor times are from async-profiler on a busy machine, at 2 million rows of 1 KB or 16 million small ones.

| Seconds, on the reference network | Before | After | Floor |
|---|---|---|---|
| 10% from one file: upload | 16.3 | 7.4 | 4.5, for 160 MB of prints and 400 MB of rows |
| Matching lines, and the build | 5.5 | 4.7 | 3, for 37 s of processor on 12 cores |
| Staging at the origins | 2.9 | 3.0 | About 1.3, for the writer |
| All the rest, mostly the hosts' staging | 6.0 | 20.1 | About 2 |
| In all | 30.7 | 35.2 | |
| Its rollback | 2.5 | 2.4 | |
| 1% from its rows alone | 5.9 | 5.0 | |
| All origins restarted | 13.0 | 12.2 | |
| 100 million small rows, 10%, one origin: upload, build, staging | 12.9, 23.7, 29.4 | 12.5, 13.7, 6.9 | |

## What each change gave

| Change | Why | Gain by itself |
|---|---|---|
| Every thread reads its own part of a plain file, and four requests fetch prints | One thread read, copied and counted 11 GB | The upload, above. The two were not timed apart |
| A partition's rows stay in the order in which they came, and are compared once | Walking a hash map missed the cache four times a row, in each of several passes | Small rows: 59 to 29 s of processor, and the collector 10.5 to 3.8 |
| No repacking for rows in which twins differ; buckets are prefetched; the index is sized once | The writer repacked every shard, and could move none of the delta's rows | Small rows: the writer 3.3 to 1.3 s |
| The writer trusts a worker's check of an edited row | It read each row three times | None shown |
| Origins unpack 16 chunks ahead, and workers work out the seals | Unpacking takes 2.8 s a million rows, and placing 0.45 | Loading a chain: 9.9 to 7.8 s, though with less log |
| A prepared chunk's entries are words | Collections took 260 to 370 ms on crowded hosts that loaded small rows | Not measured |
| The audit unpacks only chunks that hold its keys | It read the whole table for a few thousand | Not measured |
| A builder waits while its heap is filling | See below | Not measured at 100 million rows |

## The hosts' budget

A host took 11.6 s to stage the 10% delta, and the other was later still. The first refresh of a process was slow in two other runs too.
By reading: the budget starts at a quarter core and rose once for each 50 ms in which a task ended. Cold code ends ten tasks at once, which were all charged at that quarter.
During the sleep that followed no task ended, so the share did not rise. Handing out ten groups in place of six had made this worse.
A burst now counts as the periods that it would have filled. **That came after the measurements, and has only a unit test.**

## What failed

- **24 workers in place of 12.** The rollback gained 0.1 s, for half as much processor again. The build of 100 million rows had 387 allocation stalls against 56, though the quicker build may share the blame. Undone.
- **Less niceness at an origin.** On a crowded host, the collector's pauses took up to 500 ms, all but 3 of which it waited for some thread to stop. Three origins then published side by side on six crowded cores:

  | Bulk threads | Waits for safepoints, ms in all | Writes: median, 99%, worst, ms |
  |---|---|---|
  | Nice 10 | 1,462 | 18, 158, 220 |
  | Nice 4 | 700 | 24, 129, 203 |
  | Nice 0 | 440 | 24, 132, 270 |

  The waits fall and the writes do not gain. Three origins that were all at nice 10 had worst writes of 231 to 773 ms, so the tails are noise. Nothing was changed.
- **Timing Hollow.** `bin/rig reads hollow-refresh` had not finished its first table and first refresh of 10 million rows after 140 s, with either schema. There is no figure yet.

## Faults

| Fault | Chosen | Not chosen |
|---|---|---|
| A build waited ten minutes behind one whose origin had died | Origins stage the build whose hold was renewed last, and a builder renews at doubling intervals | A short lease: a pause would then cost a living build its chunks |
| A refused build left origins without the kept version | It is withdrawn at once, and that version is loaded as a table of its own | A third twin in the store, which every change would pay for |
| A restart after a rewrite's rollback needed a download | The checkpoint before stays until anything else needs its room, so the disk still holds two tables | Holding the switch until a checkpoint is written: 40 s at 10 GB |
| A staged snapshot of small rows took the table again | It shares a shard's buckets if two thirds of the rows are equal | |

## Left

- **A restart** spends 3.7 s before it starts to load, 5.9 on the snapshot and 1.9 on log and deltas. One writer places all rows, and the log since a snapshot can be far longer than here.
  So tuning will not give 8 s. Increments would have to be checked against the stored chain while the table loads.
- **A rollback** waits for the delta back, about 14 s of processor for a million rows, which only hosts without the kept version need. Two thirds of that is spelling both rows out and comparing their text.
