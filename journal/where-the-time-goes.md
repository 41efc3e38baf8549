# Where the time goes

**A rewrite of 10 GB reached 90% of 972 hosts in 202 s, and the last in 337. The limit is 124.** Hosts spent 73 s waiting for the origins and 16 waiting for each other.
The last ones were on slow machines, where one thread stages the table.

This is one run of 5d53f82f, before any of 0.5.0's work on speed. `bin/rig report` prints the hosts' tables for any run, so repeat it after each large change.

## The question for many machines

**Where does the main job's time go with the brief's table of 10 GB on as many hosts as can be had, through a rewrite, a killed relay, a frozen relay and a killed leader?**

The brief's 5,000 hosts would need 35 TB of memory. The most that can be borrowed is 2,048 cores with 8 TB. A host needs 7 GB in a rewrite, so that is about 1,000 hosts, and one machine of 32 cores holds under twenty.
A table of this size has run on 100 hosts, and 1,000 hosts have held only 1 GB. The tail of a swarm, and a relay that loses a hundred children in a download, show only at that size.

A rehearsal with twelve hosts comes first, to see that four of them fit on a machine of 8 cores, 32 GiB of memory and 32 GiB of disk.

## The run

**It is a fifth of the full size:** 972 hosts of the brief's 5,000, each with the whole table of 10 million rows of 1 KB, at 2,000 changes a second, with TLS, in three zones about 2 ms apart.
Three origins had 8 cores, nine relays 4, and each a link of 1 Gbit/s. Four hosts shared a machine of 8 cores and a link of 800 Mbit/s, so each had 200 on average.
The machines were virtual, and their traffic went through tunnels that used their own cores. The run took 574 core-hours, and its rehearsal 10.

```sh
ROWS=10000000 FAULTS="relay-4:kill:2:5 relay-8:freeze:2:15 leader:kill:2:25" benchmarks/machine.sh driver --subscribers 972 --may-lose 38 \
  --subscriber-mbit 200 --patience 7m --script build,publish,steady:20s,rewrite:100,publish:one-wave,steady:15s
```

Hosts had `--memory-cap=7300MB --read-every=1s` and `-XX:ActiveProcessorCount=2`. Thirty kept an exact trace, and the rest had `--stride=200`.

**The limit.** The table is 2,594 MB on the wire, which takes 104 s at 200 Mbit/s. The upload is 2,520 MB, which takes 20 s at 1 Gbit/s.
A file's rows come in any order, so no chunk is whole before the upload ends. Everything else could overlap those two, which gives **124 s**.
For one change, it is a hop to the leader, a round trip to a follower with its sync, and two hops down: about **5.5 ms** at 1 ms a hop.

## The table

| Seconds from the start of `publish` | Half | 90% | Last | Long tail | Limit | Last, over the limit |
|---|---|---|---|---|---|---|
| **The rewrite,** with the three faults in its download | | | | | | |
| Uploaded; built; on a majority and committed | | | 26; 61; 73 | | 20 | |
| Download begun | 75 | 76 | 77 | 1 | 20 | |
| Download ended | 192 | 194 | 202 | 8 | 124 | 1.6 x |
| **Serving** | **194** | **202** | **337** | **135** | **124** | **2.7 x** |
| **The first load** | | | | | | |
| Uploaded; built; on a majority and committed | | | 59; 89; 131 | | 20 | |
| Download begun | 64 | 65 | 66 | 1 | 20 | |
| Download ended | 191 | 192 | 228 | 36 | 124 | 1.8 x |
| **Serving** | **192** | **194** | **242** | **48** | **124** | **1.9 x** |

| A host's mean seconds, until 90% served | The rewrite | The first load |
|---|---|---|
| Waiting for the upload and the build | **73.0** | **63.4** |
| Receiving at its link's speed | 103.0 | 102.4 |
| Waiting for chunks, with room on its link | 16.1 | 24.5 |
| With every chunk, computing | 2.5 | 1.8 |
| With every chunk, waiting for its budget, wave or disk | 0.6 | 0.1 |
| Serving it | 7.1 | 1.8 |

| Machines in the rewrite | Computing, % of the cores | Stolen, % | Idle for the disk, % | In; out, Mbit/s |
|---|---|---|---|---|
| The uploader, in the upload | 72 | 7 | 0 | 5; **907** of 1,000 |
| The building origin, in the build | **88** | 2 | 0 | 5; 600 of 1,000 |
| Another origin, in the build | 27 | 5 | 1 | 650; 350 |
| A relay, in the download | 30 to 49 | 1 to 10 | 0 | 175; 265 to 394 |
| The median machine of four hosts, in the download | 46 | 6 | 1 | **710; 765** of 800 |

| Why the last were last, in the rewrite | First 90% | Last 10% |
|---|---|---|
| Download, s | 117 | 118 |
| From there to the switch, s | 2.3 | **33** |
| Cores stolen from its machine, % | 7 | **29** |
| Processor, s | 85 | 106 |
| Sent to peers, MB | 2,726 | 1,397 |

| One request | Typical | The slowest 1% | Limit |
|---|---|---|---|
| A change, from when it was due until one host shows it | 27 ms | 67 ms | 5.5 ms |
| The rig's read of a row, once a second and so from cold caches | 0.17 ms | 2.1 ms | Not reckoned |

In the worst second of the rewrite a change reached 99% of the hosts in 266 ms and all in 510. In the median second that took 86 and 141.
The origins sent 3.0 copies of the first table and 3.2 of the rewrite, to three zones. No fault caused a reload.

The report's tables leave out the four hosts that switched last, which wrote no sample after it. Their 337 s is from their switches, and the report has 301 for the rest.

## What it says

- **The machines mostly waited, so the coordination must change.** No host received a byte of the rewrite before its commit, though the other origins copied it from second 35.
  In the rehearsal, with the same build, hosts began at second 32. That fits the race in `Build.isRewrite`, which has since been mended, but we did not show that it was the cause. It is worth about 43 s.
- **The builder is busy, so give it less to do.** Its 35 s are hidden once hosts download meanwhile. For a table ten times as large they are not.
- **The swarm is at 88% of the wire.** Hosts received for 117 s where 104 would do. That includes the tunnels' own bytes and the stream.
- **The tail is slow machines meeting one thread.** The last hosts came in fours, by machine. Those machines lost 35 to 50% of their cores to their own hosts, and still had 30% idle after the download.
  Their downloads ended with the rest, as the swarm spared them most of the sending. But the thread that applies changes also places every staged row. It took 45 s of an average host's 85,
  against 4.5 s to place rows on a quiet machine, and on the slowest machine it ran for two minutes after the download. Nobody can stage for a slow host, so that work must shrink or spread over its idle cores.
  We guess that much of it is first touches of memory, which are dear on these machines. No profile was taken.
- **A change mostly waits for timers:** 27 ms against 5.5, with hosts 7% busy.
- **The first upload took 59 s against 26,** and began as one origin's link was called choked. That was not traced.
- **The leader changed once with no fault,** five seconds after the origins began to stage the rewrite. The logs give no reason.

## What was checked, and what went wrong

1,243,469 changes, 393,110 reads and 951 whole tables were right, and no staleness was understated. **The report says `fail` all the same.** Hashing 10 million rows takes the rig over a minute,
and 21 hosts on six slow machines were still at it when the machines were given back. Their tables were never compared. We take the 30 s that the report gives for the row that ends the run to be their unwritten traces too.

- **The rehearsal flattered the download.** Its twelve hosts took 62 s, as those on one machine traded chunks without crossing its link. The large run put a machine's hosts in different zones.
  The rehearsal then spent 37 s staging after the download, which the wire hides at 200 Mbit/s and would not at a gigabit.
- **A thinned trace gave a typical wait of under zero,** since it dates a whole stride by its first change. Such traces now say so, and are left out of that figure.

## After the first changes, on one machine

The large run has not been repeated. This is a tenth of its table on eight hosts, on the reference network of one machine with 32 cores, three times each in turn. Every check passed. The machine's host was busy in the first pair.

```sh
bin/rig fleet --network reference --tls --full-jvms --subscribers 8 --zones 1 --rows 1000000 --fleet-work /dev/shm/fleet \
  --script build,publish,steady:3s,rewrite:100,publish:one-wave
```

| A rewrite, seconds from the start of `publish` | 0.4.1 | 46a672f9 | Limit |
|---|---|---|---|
| Committed | 13.4, 10.3, 10.0 | 12.7, 10.1, 10.0 | |
| Half serve it | | 19.7, 18.4, 18.6 | |
| The last serves it | 21.2, 19.7, 19.0 | 20.0, 18.7, 18.6 | About 13.5: 11.4 of wire, and a tenth of the large upload's 20 |
| A host waits for the upload and the build | | 5.8, 4.9, 5.0 | |
| It receives at its link's speed | | 11.5, 11.4, 11.4 | |
| It waits for chunks | | 2.5, 2.2, 2.1 | |
| One change: typical; the slowest 1%, ms | | 23, 20, 20; 69, 63, 61 | |

**At this size the gain is too small to show.** Hosts downloaded during the build in both releases, and eight equal hosts have no tail. So it says nothing of the two large losses above, which only another large run can settle.
