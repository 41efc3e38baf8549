# Builds divided among table servers

## The problem

A placed table needed no origin's memory, but one origin still did its whole build. It took the upload, fetched the live rows from the servers, wrote every chunk, and gave them to the servers.
So its disk and link grew with the table, no host could download early, and one command had to read all the files.

## The design

Every pass over rows was already a function of one partition whose results add up. So the passes became `Task` records, and the drafts became the code that adds their results.
An origin runs the same tasks in its own process for a table that is not placed. [The internals](../docs/internals/publishing.md#shares) list the classes.

| Question | Answer | What lost |
|---|---|---|
| The unit | A group, given to one of its part's three servers by a matching | A part: 16 units keep only 16 servers busy, and twelve take two turns for 16 |
| A share | One server's groups of one part | All of a server's groups. Each part has a feed of its own, and a sweep that spans two would be applied out of order |
| Who builds a group | One server, and the other two copy | All three: it triples the upload, and their chunks would differ by the order of arrival |
| The link | HTTP to the server's own port, with JSON | The link of the checks, where large answers would delay writes. The publisher needs that port anyway |
| What a share knows | `Facts` with each task, and four questions | Its own control state, which may be older than the position to build at |
| The audit | At the origin, which asks the shares for the rows of its keys | One for each share, with a 30th of the evidence |
| Parts of an upload | All run at once, and any failure starts all again | Parts that exit after their upload. A lost server would then leave a last part that waits for ever, behind commands that had reported success |
| Where they meet | At the leader | A hold that names an origin: one more thing that must expire |
| Ids of names | Each uploader's own, with its own spill | Shared ids cost a round trip for each new name |

The four questions are the time of a position, where a stamp by offsets starts and how far it reaches, and the earliest deadline in the upload. Each needs the log or the rows of all groups.

## Invariants

1. **All shares build at one position,** which the origin picks, from bases that a majority of each part has agreed on. Each builder is among that majority.
2. **A share reads the log only once its stream has the origin's epoch,** and has not forked from it.
3. **The uploaders' counts and sums equal the shares',** and the joined chunks cover every shard once.
4. **The commit is as before:** one entry, once every part's chunks are durable on two of its servers, each of which has hashed them. A delta must also reach its witness's digest on two.
5. **The loss of a share before that fails the attempt,** and never a part of it.

A snapshot's rows are computed by one server, as they were by one origin. Its copies agree because they load the same chunks.

## What went wrong

| Find | How it showed | Cure |
|---|---|---|
| The check on tag names read 1,000 live rows one at a time, and each read pauses a part | Placed publishes ran out of time in the record check. At 70 ms between regions it took 50 s | Four reads |
| `--part` switched off every sign of a lost file | An independent test published nine files of ten | It needs a count of the rows |
| A blocked writer could be any part but the first | The same test | Every sender is tried |
| A part that was run again after the commit waited for the others | The same test | The version keeps half of each part's digest |
| Edits that are only deletions got the same manifest as their delta, once both had the same cursors | A story of the seam model | Theirs has no time of the build |
| Every share found out by itself that a delta does not pay, which takes two or three of its eight to 24 partitions | By reading | One share tries first, and the snapshot's pass is told |
| A server with 512 MB of heap refused its own build's calls, as each streamed answer counts 4 MB | The record check | Only tasks stream, and a call that is refused as busy is made again |
| The chunks of a failed attempt stayed until the next version, and could take its room | By reading | `FailedBuilds` |

## Faults on real processes

Three origins and four servers over TLS, with two parts of 50,000 rows. A server was killed in one build and frozen in two. Each time both commands started again by themselves, and an export equalled the files.
A kill cost a few seconds, and a freeze 10 s more. Four later kills, one of an origin, probably came after the commit, and showed nothing.
Three parts from Spark 4.1's executors, in its local mode, published 200,000 rows with the role `publish` alone.

**Building only a lost server's groups again was not built.** Its rows exist only in the files, so they must be read and parsed again, which is most of the upload. The rest of the build is a fifth of an attempt.

**The record check has not passed on this code with placed builds.** Four runs of `--servers 4 --retention 10s` on four cores of a busy machine found no lost or wrong row, and all failed. Two showed a bug above, and one of those ended before its faults began.
In the other two, no build of the placed table after its first ended within the check's 40 or 60 s. Stack samples showed progress and no deadlock, and small builds at the origins took up to 35 s there.
In one, an attached reader was also over 4 s behind its agent, and a server missed a deadline to recover. Starved cores are the likely cause, but that is not shown. Two things make a small placed build dearer than it need be: it has up to 48 shares, each with its own spills and sort of the log,
and every builder must answer a pause within 400 ms, where a snapshot needs only two of three.

## Twelve servers, three, and one large origin

`benchmarks/divided_builds.py --rows 3000000` on a quiet machine of 32 virtual cores, with rows of 1 KB. Two uploaders and a lone origin share eight cores. **Each line is one run.** Times are in seconds.

| Who builds | Collector | First: accepted | Build | Copy | Rewrite: accepted | Build | Copy | The origin's memory |
|---|---|---|---|---|---|---|---|---|
| 3 servers of 2 cores | ZGC | 38.0 | 8.2 | 19.8 | 40.6 | 10.4 | 19.7 | 0.6 GB |
| 12 servers of 2 cores | ZGC | 18.9 | 3.2 | 6.3 | 24.4 | 5.7 | 9.7 | 0.7 GB |
| 12 servers of 2 cores | G1 | 33.1 | 6.3 | 12.1 | 22.8 | 4.4 | 6.9 | 0.7 GB |
| 6 servers of 4 cores, with 5,000 changes a second in the rewrite | G1 | 18.9 | 2.8 | 5.2 | 18.9 | 4.2 | 4.4 | 0.7 GB |
| The same | ZGC | 22.7 | 3.1 | 8.0 | 27.3 | 4.2 | 9.6 | 0.8 GB |
| One origin of 24 cores, with no copy | ZGC | 14.6 | 3.7 | | 11.8 | 4.0 | | 4.5 GB |

The upload took 7 to 11 s in all of them. The host kept the cores waiting for 330 s in the third run and 190 s in the fifth. The origin of a placed table stored and moved no megabyte of chunks.

**A third was missed.** Build and copy together took 0.34 of three servers' time for the first build, and 0.51 for the rewrite. With the upload it was 0.50 and 0.60.
A server of two cores has one worker, and at this size much of its time is not in proportion to its rows: twelve used 274 s of processor where three used 190.
**On the same cores one large origin is faster,** as it makes no copies and loads the table once, not three times. Servers are for a table that no origin can hold.
ZGC was tried because origins build under it. It showed no gain, so servers keep G1. The gain of letting one share try the delta was not measured by itself.

## What does not divide

`--threads` shows the servers' busy cores in each second, and their threads' processor time. This is a second rewrite of 3 million rows, in one run on an idle machine, before the change below. Times are in seconds.

| | 3 servers | 12 servers | Why |
|---|---|---|---|
| Accepted | 24.9 | 14.2 | |
| The upload | About 8 | 6.5 | The uploaders parse for 50 s of processor on their 8 cores, however many servers there are. Twelve servers keep only 3 to 7 of their 24 cores busy meanwhile |
| Pinning the live table, and sealing | Not taken | 0.9 | Every share waits for the slowest, several times over |
| The optimising compiler, in processor time | 19 | 44 | Each server compiles the same code. In the first build that was 51 and 91, and more than any other thread |
| The tables' loops and their short tasks | 11 | 22 | A profile is flat: reports, timers and loading, in code that is not yet compiled |
| Building, loading, and hashing chunks | 45 | 49 | This is the part that divides |

So the upload alone is a quarter of three servers' time, and a third would leave 2 s for everything else. The compiler's time is fixed for each process, so it should count for little at gigabytes to a server. That was not measured.

| Tried, on four servers and a million rows, with shared cores | The compiler's seconds in three builds | Kept? |
|---|---|---|
| Nothing | 35, 30, 23 | |
| A relay's limits on inlining and on compiling loops | 21, 15, 10 | Yes. All the servers' processor time fell from 237 s to 186, with the uploaders' at 89 and 87 |
| Less inlining, and no speculation | 25, 15, 7 | No better |
| The limits, with a worker on every core | 16, 12, 6 | No. The whole machine was faster in that run, and beside the upload's time the build was not |
| That, with the compiler at nice 10 | 13, 12, 7 | No gain showed |
| That worker, with a host's start-up cache | 13, 13, 7 | No gain showed |

Each is one run. On the idle machine the limits took three servers' first build from 36 s, in one run, to 24 to 27 in the two quiet ones of [three](../docs/benchmarks.md#table-servers). **Twelve gained no time:** 17 to 18 s against 18, and 17 against 15 for the rewrite.
So the ratio got worse, and is now 0.7. With the uploaders cut to a quarter too, on 2 cores, three servers took 43.6 and 37.4 s in one run. Against that, twelve take 0.41 and 0.46.

**A third is still missed.** It would need the upload to overlap the build, which needs rows in the order of their partitions, and servers that start with compiled code.

## At full size

A billion rows in 401 GB went onto 48 servers in three regions, 70 ms apart, from eight uploaders.

| Build | Accepted, s | Upload | Build | Copy |
|---|---|---|---|---|
| 82.5 million rows of 1 KB, four times | 87 to 112 | 32 to 54 | 13 to 29 | 34 to 46 |
| 670 million small rows | 126 | 28 | 66 | 29 |
| A rewrite of 82.5 million, after a killed server had ended its first attempt at 38 s | 133 | 45 | 50 | 35 |

**The target of 90 s for a rewrite was missed.** The servers' samples of processor and disk show where the time went:

| Cause | Measured | State |
|---|---|---|
| A copy between regions was paced at 34 MB/s from each source, with 24 MB under way | Most servers' disks grew by 30 to 33 MB/s | Now four times that pace, and a 64th of the heap. Not yet timed |
| The matching gave two groups to 32 servers and none to the rest, so a builder copied from one source | 14 servers stayed idle | The least busy is now tried first. Not yet timed |
| A few servers were slow, and the last was probably one that was also copying a lost server's part | Most had finished after 20 s of the 50 | A joining server is now spared. Not yet timed. Nothing takes over a slow share |
| One share tries the delta while the others wait | About 6 s | It could do that during the upload, on an incomplete sample |
| Servers copy only after the build | Up to the build's time | They would have to fetch instalments into the draft that they are writing |
| The uploaders parse on all their cores | 5.5 of 6 cores busy | More uploaders |

A partition of the small rows has 1.3 million, and `TaskWindow` allows 3 million at a time. That is the likely reason for their 66 s.

