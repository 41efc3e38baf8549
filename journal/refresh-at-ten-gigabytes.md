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
A burst now counts as the periods that it would have filled. Hosts then staged that delta in 2.7 s.

## What failed

- **24 workers in place of 12.** The rollback gained 0.1 s, for half as much processor again. The build of 100 million rows had 387 allocation stalls against 56, though the quicker build may share the blame. Undone.
- **Less niceness at an origin.** On a crowded host, the collector's pauses took up to 500 ms, all but 3 of which it waited for some thread to stop. Three origins then published side by side on six crowded cores:

  | Bulk threads | Waits for safepoints, ms in all | Writes: median, 99%, worst, ms |
  |---|---|---|
  | Nice 10 | 1,462 | 18, 158, 220 |
  | Nice 4 | 700 | 24, 129, 203 |
  | Nice 0 | 440 | 24, 132, 270 |

  The waits fall and the writes do not gain. Three origins that were all at nice 10 had worst writes of 231 to 773 ms, so the tails are noise. Nothing was changed.
- **Timing Hollow.** `bin/rig reads hollow-refresh` had not finished its first table and first refresh of 10 million rows after 140 s, with either schema.  It was later timed at a million.

## Faults

| Fault | Chosen | Not chosen |
|---|---|---|
| A build waited ten minutes behind one whose origin had died | Origins stage the build whose hold was renewed last, and a builder renews at doubling intervals | A short lease: a pause would then cost a living build its chunks |
| A refused build left origins without the kept version | It is withdrawn at once, and that version is loaded as a table of its own | A third twin in the store, which every change would pay for |
| A restart after a rewrite's rollback needed a download | The checkpoint before stays until anything else needs its room, so the disk still holds two tables | Holding the switch until a checkpoint is written: 40 s at 10 GB |
| A staged snapshot of small rows took the table again | It shares a shard's buckets if two thirds of the rows are equal | |

## Restarts and rollbacks

Single runs again. The "before" runs had a busy host, so part of each gain may be the machine's.

| Seconds at 10 GB | Before | After | Where the time goes now |
|---|---|---|---|
| 10% from one file | 35.2 | 18.3 | Upload 7.8, build 3.8, origins' staging 1.9, hosts 3.0 |
| Its rollback | 2.4 | 1.9 | Hosts switch at 1.5, and their reports take the rest |
| The same with `events` | 2.7 | 2.8 | Hosts switch at 2.4 |
| A rewrite | | 142 | Commit at 62; the hosts' links take 104 of the 118 after the upload |
| Restart | 12.2 | 10.7 | Listening at 1.4, Raft caught up at 5.8, snapshot loaded at 8.3, log at 10.1 |
| The same with `events` | 20.4 | 21.8 | 1.4, 6.9, 18.1, 20.7, with 527 s of processor |
| The same at 1 GB, now on 20 cores | 5.5 | 6.4 | 1.3, 5.0, 3.9, 6.1 |

| Change | Why | Gain by itself |
|---|---|---|
| An origin notes its live version, and starts to load that unseen (`LastLive`) | Loading waited for an election and Raft's replay | It starts 4.4 s before Raft has caught up, but the two compete for cores |
| That load replays the chain's log without a catalog | The next link vouches for it. At 1 GB it waited 1.1 s | Only the `events` run had it, and could not gain |
| Old log is applied in steps of thousands | A step ended at every mark, 250 ms apart, so none was large enough for helpers | Not timed apart |
| Workers look for doubled keys | The writer searched its own index for each row | The writer: 0.91 to 0.67 s for three million rows |
| A delta spells only the tags that differ (`UnlikeTags`) | Two thirds of a rollback's delta back was spelling and hashing whole rows | The leader: about 14 to 8 s of processor |
| Origins act and tell their peers as soon as chunks have come | Each was polled every 100 ms | Not timed apart |

**Checking increments against the stored chain was to be the cure for restarts, and was not built.** Writers return with some 6,000 changes, whose keys
lie in most of the 4,096 chunks. Reading those costs about what loading does. Only a benchmark's lone increment would have gained much.

## The misses

- **A restart is short of processor.** Loading three million rows took workers 8.3 s: 1.7 to look up each chunk's names, 1.7 to hash, 1.6 to rename and 1.5 to touch new memory. The compilers took 6 more.
  `events` has a million names and takes 14 us a row against 2.8, of which 42% is cache misses in the dictionary. Three origins then fill 32 cores for 16 s. What would meet the target is a table that outlives the process, as an agent's does.
- **At 1 GB it is worse than 0.3.0,** which wrote a snapshot for each version. After a rollback we replay the log since the first one. Raft's replay of up to 64 MiB, in cold code, took 2.1 s of the 6.4.
- **A rollback of `events`** costs its leader 18 s of processor for the delta back, which only hosts without the kept version need. That shape was not profiled. Committing first and adding the delta later would end the wait.
- **1% from its rows** is mostly fixed costs. With `events`: upload 1.7, build 0.9, audit 0.4, staging 0.6, the command's start and short steps 1.2, hosts 1.0 and their reports 0.4.
  In the other run one host took 2.4 s. Our reading is that ten cold tasks waited for each other, which passed for a crowded host. They now run no wider than the share, and both hosts of the next run took 0.7 s.
- **Hollow** at 1 GB is warm and has none of those fixed costs, which are most of our 5.6 s. Its time grows with the table, and ours from 5.6 to 11 s at ten times the rows.
