# What a load costs a host

**A rewrite of 1 GB takes a host 9.8 s of processor where it took 10.3, on a quiet machine that twelve hosts share. The aim of 8 s is missed.** No part has over a quarter of it, and the largest is the compilers, where less inlining would save 0.8 s at a price to reads that we have not measured.
The same work took 20 s on the machines of [the brief's rig](at-real-size.md), and 20 to 30 on a busy one here. So the machine counts for more than anything that we changed.

## Method

Twelve hosts on eight cores, as in that rig, with the servers and the driver on twenty others. Every check passed in every run.

```sh
taskset -c 12-31 bin/rig fleet --subscriber-cpus 0-7 --network reference --tls --full-jvms --subscribers 12 --origins 3 --relays 3 --zones 1 --rows 1000000 \
  --work /dev/shm/w --fleet-work /dev/shm/f --subscriber-jvm-flag=-XX:ActiveProcessorCount=2 --script build,publish,steady:3s,rewrite:100,publish:one-wave
```

Threads' times are from `/proc/PID/task/*/schedstat`, from the start of the download to the last host's switch. Runs differ by more than any one change gains.
So variants ran *side by side*, as hosts of one fleet with their own classes or flags, which needed a line's change to the rig's launcher.

## Where it went

Seconds for a host, before these changes. The quiet figures are means of five runs. The last column is a typical host among 1,000, read from samples of its threads.

| Threads | First load, quiet | Rewrite, quiet | Rewrite in the brief's rig |
|---|---|---|---|
| The optimising compiler; the first one | 2.45; 1.14 | 2.42; 0.35 | 3.3; 0.5 |
| Workers that stage | 2.93 | 2.65 | 8.6 with the next row, of which 2 in the kernel |
| The stream's thread | 1.18 | 1.23 | |
| The bulk loop | 2.51 | 1.92 | 3.0 |
| Its workers | 1.16 | 1.03 | 2.3, of which 1.6 in the kernel |
| The collector | 0.21 | 0.14 | 2.7 with the next row, by subtraction. It includes the 9 s before the download |
| The rig's reads and listener, and all else | 0.13 | 0.15 | |
| **All** | **11.7 in 18 s** | **9.9 in 16 s** | **20.4 in 48 s** |

async-profiler divides those further. This is one run of six hosts on a busy machine, where a rewrite took 30 s of processor in 45 and the first load 38 in 56. So read it as shares.

| Percent | First load | Rewrite |
|---|---|---|
| Compiling | 34 | 25 |
| Giving rows the table's ids; hashing them | 3; 3 | 3; 3 |
| Unpacking chunks, and looking their names up | 5 | 5 |
| Looking for equal rows, and planning shards | 1 | 3 |
| First touches of the table; copying rows into it | 1; 2 | 2; 1 |
| Replaying the log, the writer's part of staging, and workers' waits | 10 | 8 |
| The stream: sockets, applying, and the scrub, which has 1 | 9 | 14 |
| Planning and posting health for each frame | 3 | 4 |
| Bulk: receiving; sending, each with TLS and the kernel | 6; 4 | 6; 4 |
| Bulk: choosing chunks, messages, timers and handshakes | 9 | 8 |
| Bulk's workers: SHA-256; writing; reading for peers and the stage; the rest | 6 in all | 2; 2; 2; 2 |
| The collector, and the log's disk | 2 | 2 |
| The rig: reads, meters and its listener | 2 | 2 |

No checkpoint is written, as the download is the checkpoint. The cipher itself is about 1%. The rig's hash of the whole table takes about 11 s more on that machine, but only after the last switch.

- **A restart's 2 s is only the second row of the first table.** A load also moves the table in and out, follows the stream, and compiles all that for the first time.
- **A slow load costs more.** The stream, the timers and the rig take about a tenth of a core for as long as it lasts, of the two thirds that a host has.
- **Those machines pay for first touches.** Writing 264 MB took them 1.6 s in the kernel, and the table's 300 MB about 1.7. That is over 20 µs a page. Such writes, with their syncs, take 0.28 s on ext4 here.
  We take it for the hypervisor backing pages for the first time, but did not show that.

## Each change by itself

Six runs side by side, two hosts of each kind, each kind with one change more than the row above. The range is over the runs, in the threads that the change touches.

| Seconds | Saves in a rewrite | All: first load | Rewrite |
|---|---|---|---|
| Before | | 12.06 | 10.29 |
| Equal rows are looked for only where a sample of 64 finds one | 0.13 to 0.18 of the workers | 12.04 | 10.17 |
| The dictionary is read in order before a chunk's names are looked up | 0.02 to 0.13 of the workers | 11.89 | 10.11 |
| While a snapshot loads, a frame is only applied, and the rest runs every 250 ms | 0.08 to 0.15 of the stream's thread | 11.85 | 9.97 |
| A block leaves in one system call and not three, past Netty's queues | 0.04 to 0.08 of the bulk loop | 11.56 | 9.83 |
| The budget looks for idle cores | Nothing: see below | 11.73 | 9.84 |

The sample has a price. Where a share *p* of a shard's rows are equal, it misses them with a chance of (1 − *p*)^64, so on average at most 0.6% of rows are held twice for nothing. Rows of 1 KiB or more when packed are always looked for.

| Three runs in turn | 0.5.0 | Now |
|---|---|---|
| A first load, to the last host, s | 31.7, 24.0, 27.8 | 24.7, 23.6, 23.6 |
| Its processor, by the report | 17.1, 13.1, 15.2 | 13.6, 13.1, 12.9 |
| A rewrite, to the last host | 29.2, 23.1, 24.2 | 21.1, 21.3, 22.1 |
| Its processor | 14.5, 11.1, 11.7 | 10.7, 10.7, 11.2 |
| Its worst second, ms | 122, 123, 135 | **148, 146, 168** |

The machine's host was busy in the first and third runs of 0.5.0, so only the second is a fair match. *Now* also has all else that has changed since. Its worst second ranged from 122 to 170 ms in later runs.

## Waiting for the budget

The report's "waiting for its budget" was all the time in which a host was not computing. On a full machine most of that is waiting for a core, and the report now says so.
But in the brief's rig, two machines that we looked at stood 18 to 21% idle after the download, while their hosts staged at the least share, a quarter of a core.
The budget took any wait inside a task for a crowd. Tasks also wait for the hypervisor, for a collection, and behind one thread while another core is free. We did not find which it was.

| Option | Why, or why not |
|---|---|
| Count only the kernel's time in the run queue | It mends only some of those causes, and reads a file for each task |
| Allow more waiting | It would do so beside a busy bidder too |
| **Grow slowly, and do not shrink, while a core and an eighth of all stand idle** | Chosen. It counts only the cores that the process may use, and none while its control group meets its quota. A late stream still shrinks it |

**Timed by itself, it showed nothing.** In three runs in turn, the last host served a rewrite after 20.4, 21.8 and 22.1 s with it, and 25.7 (on a busy machine), 20.6 and 21.1 without.
The worst second was 122, 146 and 170 ms with it, and 173, 169 and 127 without. But there little was left to stage after the download, and under an eighth of the cores stood idle. So the case that it is for was not timed alone.

## What failed

One run side by side on the busy machine for each group, one host of each kind. Seconds in a rewrite.

| Flags | The compilers | All |
|---|---|---|
| **As they are** | 5.9 | 27.5 |
| No optimising compiler | 0.5 | 30.6 |
| Optimising after 8 times as many calls; after 30 times | 2.7; 2.4 | 28.9; 31.2 |
| The first of those, and the first compiler later too | 2.9 | 30.3 |
| Half the inlining, less deep, and fewer passes over loops | 4.2 | 26.9 |
| **As they are,** in the second run | 6.4 | 29.4 |
| Half the inlining; a third of it, in both compilers | 4.6; 3.5 | 28.5; 28.9 |
| No inlining of streams or of Netty's pipeline | 6.5 | 29.9 |
| Hardly any work on loops | 5.8 | 28.5 |

From those we concluded that slower code spends what the compiler saves. **That was too quick.** Six runs side by side on the quiet machine, made last, show a gain:

| Seconds, at the mean | First load | Rewrite |
|---|---|---|
| **As they are** | 12.52 | 10.28 |
| `-XX:FreqInlineSize=50 -XX:InlineSmallCode=500` | 11.99 | 9.51, and lower in every run by 0.6 to 0.8 |
| Hardly any work on loops | 12.23 | 10.04 |
| Both | 11.89 | 9.43 |
| Optimising after four times as many calls | 11.61 | 10.03 |

Halving the inlining gains more than all the changes above. But the last such halving [cost a sidecar 2 to 7% of its reads](subscriber-cpu.md#the-compilers) for good, and we did not time reads with this one. So the flags stay until that is done.

| Also tried or weighed | Outcome |
|---|---|
| Telling peers of new chunks eight at a time, or every 160 ms | Simulated with 333 hosts and 760 chunks, the small messages fell from 348 KB a host to 247, at the same speed. With 256 chunks nothing changed. This table has 512, so it was dropped |
| Chunks twice as large | Simulated, 380 took 1.19 times the wire bound and 256 took 1.27, against 1.16 for 760. Not built |
| Writing a chunk in one call | 0.21 to 0.24 s against 0.28 to 0.29, in a script. Not built |

## With 1,000 hosts

One run each, on a second set of machines that was twice as fast as the first. The later one also has that day's changes to origins and relays.

| A rewrite | 88e4b5575 | 2790dce02 | Target |
|---|---|---|---|
| Half; 90%; the last, s | 27.5; 31.0; 40.2 | 23.7; 26.1; 32.7 | 27 for the last |
| A host's processor, s | 10.8 | 8.9 | 8 |
| With every chunk and not computing, s | 3.1 | 1.7 | |
| The worst second to 99%, ms | 267 | **332** | 150 |

The last eight hosts were on one slow machine.

## What stands in the way

- **Twelve hosts to eight cores.** At 20 s a host a machine needs 30 s, and at 9 it needs 13, both after the 6 to 9 s before the download begins. A machine that is that full also delays changes.
- **Compiling.** The rig's hosts are a minute old. A server that has loaded a few times should pay little of that quarter, but we did not measure one. JDK 25 cannot keep compiled code between runs.
- **Each byte is copied about a dozen times** between the socket, the disk, a peer and the table. None of the copies has over 2%.
- **The tail of a large table** was not run. The rule of idle cores is meant for it too, as those slow machines were 30% idle.
