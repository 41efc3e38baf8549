# The write path

The aims were 200,000 changes/s, a small share of the 50 ms allowed for fleet freshness, and retries
that are always safe. A writer's pace and connections have [since been replaced](writer-lines.md).

All figures are from three origins on loopback with a table of 200,000 rows of 1 KB, and Zipf changes of
98 bytes that include increments. The 32-core machine was shared, so each comes with its load average.
Every run checks that the answers tile the positions.

```sh
bin/tidemark local up --dir D --relays 0 --subscribers 0     # then export TIDEMARK_ORIGIN
bin/rig table T --rows 200000 && bin/tidemark publish T --at 0
bin/rig writes --rows 200000 [--rate 2000] [--http --per-write 500 --threads 16]
```

## Refusals go through the log

The leader checks increments against its table. A retry of a saved write can fail that check because
of its own first try: add 2^62 twice. The leader cannot simply look the number up first, since the first
try may still be in flight, or in the log of a leader that has replaced it. So a refused write is
proposed too, without its changes, and the ledger answers: the old positions for a retry, otherwise the
refusal. A full disk takes the same path, and so does a retry that the leader does recognise, which spares it the check. It costs a commit for each refusal.

A 4xx promises that the attempt saved nothing. A member that has sent a write to two leaders cannot
promise that, so it turns a refusal into 503.

## Many callers under one number

| Option | Why not |
|---|---|
| A number for each caller's write | The 1,000 kept numbers would bound the writes in flight. 200,000/s needs that many every 5 ms |
| One number for a batch; on a refusal, drop that write and send the rest again | A round trip for each bad write, and the number is reused for other changes while an unanswered try may still land |
| **One number for a batch, whose parts the leader refuses one by one** | Chosen. The ledger remembers which parts were left out, so a retry learns the same |

The ledger, not the client, makes generated ids. An id that it does not know has then certainly expired,
with no trust in any client's clock. It costs a writer one commit at its start.

## Pacing

We first sent at once whenever there was room in flight, expecting batches to grow with the load. They
do, but a commit takes only a few milliseconds, so at 2,000 changes/s there were many tiny entries and
the leader spent up to two cores on them. At 200,000/s it spent about the same: the cost is by the entry.

| Gap between entries; between a writer's requests | Leader, % of a core | Followers | p50 to the answer, ms | p99, ms | Load |
|---|---|---|---|---|---|
| None | 158, 186, 229 | 70 to 95 | 4.1 to 5.0 | 9, 14, 30 | 49 to 58 |
| 5 ms; 3 ms | 71, 98, 134 | 32 to 79 | 9.2 to 11.4 | 19, 21, 33 | 82 to 173 |
| 10 ms; 5 ms | 67, 80, 88 | 34 to 44 | 13.9 to 15.5 | 25, 26, 27 | 329 to 464 |
| 5 ms; 3 ms, again later | 79, 87, 96 | 33 to 48 | 7.8 to 8.8 | 12, 12, 22 | 52 to 58 |

We first chose 5 ms and 3 ms: half the CPU for 4 ms. A fixed gap would slow a lone caller who waits for each
answer, so it applies only after an entry that held several writes. Such a caller gets 270 writes/s over
HTTP, at a median of 3.5 ms.

Those two gaps added up, and pipelined small requests had two traps. Each change of origin could hold them for
100 ms. And from the code, once one was refused for arriving early, each new one would be refused behind it. So we
gave a writer one small request in flight, at most every 5 ms, and pipelined only full ones, which [proved wrong between
zones](#between-zones). The leader's gap is a mean of 4 ms with 12 ms of credit, so it binds only when many writers are at work.

## The tail

The fleet may lag by 50 ms at worst, and the stream needs half of that. These runs had TLS, 10,000 rows, and the three
origins and the driver on four cores of a machine with a load average of 60 to 110. The data was on tmpfs, to leave out a
shared disk whose own syncs took 0.5 ms at the median, 3.4 at p90 and 9.8 at p99. One run each, of
`bin/rig writes --rows 10000 --rate 2000 --threads 1 --warm-up 20s --duration 20s`,
except that G1 ran twice. Its second run and the next row measured for 25 s.

| Origins' collector | p50, ms | p99 | Worst | Longest pause | Changes/s at full speed |
|---|---|---|---|---|---|
| G1 | 5.5, 6.0 | 11.6, 15.2 | 32, 36 | 59, 45 | 148,000 |
| G1, pre-touched, promoting at once | 7.3 | 18.4 | 45 | 39 | |
| Shenandoah | 20.3 | 61.0 | 86 | 16 | 85,000 |
| **ZGC** | 5.3 | 9.6 | 18 | not logged | 175,000 |

G1 paused the leader every 5 s and each follower every 14, and relays follow all three. ZGC costs memory while an origin
builds a version: a peak of 1.8 GB against 0.65 for 500,000 rows. Timers of half the length or less did not lower it (2.1 GB).
The table's last row had a soft limit of 512 MB. The product uses timers
instead, as the JVM refuses a soft limit above `-Xmx`, and one below what is live would collect without end. It later gained
[a higher one](heap.md#a-target-for-the-origins-heap) too.

| Also found | Cure |
|---|---|
| Followers heard of a commit with the next entry, and applied it only after syncing that one | `PromptGrpc` brings a heartbeat forward. It replaced the empty entries, which each cost three syncs |
| Until its first snapshot, Ratis lists the snapshot folder at every append: 31% of the samples of the leader's sending threads | The state machine answers that there is none |
| Ratis's threads inherited the low priority of the worker that opened it | Consensus has workers of its own |

We suspected the wait for the table in the leader's check, but it did not show in the profile. Most of the CPU goes to
waking threads, about 25 times between a caller and a follower's feed, and to the optimising compiler, which still took a fifth
of a core a minute after the start.

With a real disk and a fleet on the same four cores, the aim of 20 ms is missed: in the runs of
[leader failover](leader-failover.md#results), the steady phase's slowest answer took 25 to 57 ms in six runs, and 268 in a seventh, with no election and for a cause that we did not find. We did not build
followers that apply a committed entry before their own sync ends. Ratis commits nothing before the leader's sync, so one disk
would still set the worst second.

## Between zones

On separate machines the slowest answer of a median second took 15 to 25 ms, though a sync takes under 1. To see why, a Java agent logged
the entry and exit of about twenty methods, ours and Ratis's, in every process of `bin/rig fleet --tls --full-jvms --zones 3`. For the
second run each origin's link went through a process that held every packet for 0.55 ms, so origins were 2.2 ms apart. All shared six
cores of a busy machine, with the origins on its disk. One run each, in ms:

| Stage | No delay: median | Each second's slowest | 2.2 ms apart: median | Each second's slowest |
|---|---|---|---|---|
| A request's oldest write waits in the `Writer` | 4.9 | 10.7 | 9.5 | 16.3 |
| To the leader's HTTP handler | 0.7 | 1.7 | 1.7 | 3.3 |
| To the proposer, and its check | 0.3 | 1.1 | 0.4 | 1.7 |
| Raft, of which 0.6 is a sync | 2.3 | 6.0 | 5.7 | 9.8 |
| Back to the `Writer` | 1.0 | 2.1 | 1.8 | 3.6 |
| **Until the answer** | 9.5 | 21.5 | 19.6 | 34.7 |

Half of it was the wait for the request before. Between zones a commit takes longer than the 5 ms gap, so a change paid for two commits, and
for any stall in either. No other stage stood out: the slow commits were several waits of a few milliseconds for a core, in different threads.

| Change | Why |
|---|---|
| A `Writer` keeps its pace with up to four small requests in flight | The wait in the `Writer` fell to 4.6 and 4.7 ms |
| The turnstile also asks the ledger for a writer's last number | It held a pipelined request for 100 ms whenever the one before had gone to another origin |
| Idle connections are used in turn | The fourth would expire, and its handshake would come in the middle of a stall |
| Six Raft entries in flight, not two | Ticks take places too |
| A heartbeat names the last entry that the follower acknowledged | Ratis names none while entries are in flight, and a follower then learns nothing from it |
| [A late commit brings the next frame forward](batching.md#late-commits-and-the-interval) | The two waits added up |

The price is twice as many entries between zones, and that a `Writer`'s increment is not checked against its own writes that are still in flight,
which was never promised.

Freshness over the delayed links, with `--subscribers 3 --network namespaces`, 10,000 or 20,000 rows, 20 s of warm-up and then 15 or 20 s steady, in ms.
The two builds ran in turns, at load averages of 90 to 1,500 from other work. Each "after" also has that hour's other changes to the stream and to Raft.

| | Before | After |
|---|---|---|
| Median second | 55, 64, 60, 61, 67 | 39, 52, 55, 55, 42, 68 |
| Worst second | 79, 85, 74, 82, 83 | 52, 70, 95, 82, 54, 119 |
| Leader killed | 396, 496, 448, 552 | 611, 549, 590, 518 |

The first "after" lacked the heartbeat's change, and was traced. The aim of 50 ms was missed in every run, on cores that were short.

A killed leader cost about 100 ms more, and we have not settled why. In one trace the writes were saved in order soon after the new leader was ready.
But each of the four requests had opened its own TLS connection to each survivor, on cold code, in the middle of the election and on the same cores.
Keeping those connections open in advance is the next thing to try.

## Throughput

| Entries; a writer's requests in flight | `Writer`, one change a write, 4 threads | JSON, 16 writers of 500 changes a write | Load |
|---|---|---|---|
| 1 MiB; three of 512 KiB | 198,000, 201,000, 222,000 | 164,000, 166,000, 171,000 | 59 to 78 |
| **256 KiB; six of 256 KiB** | 130,000, 381,000, 353,000 | 319,000, 339,000, 313,000 | 23 to 31 |

The figures are changes/s, in the order of the runs. Each row's first run was on origins that had just
started; we did not find why the 130,000 was so slow. The second row had a quieter machine, so the change
does not account for all of the gain.

After the changes for the tail we had no quiet machine to repeat this on. With TLS and everything on four busy cores,
a `Writer` got 84,000, 97,000 and 122,000 after 12 s of warm-up, in turns with 124,000, 121,000 and 120,000 for the code before.
On origins that had run for a minute or more it got 179,000 and 188,000. We suspect the optimising compiler's low priority, and did
not confirm it. On 14 cores at a load of 90, a `Writer` got 116,000 to 139,000, and 16 JSON writers 248,000.

The changes for zones left throughput level. Back to back on 22 cores of a busy machine, the `Writer` got 189,000 and 203,000 before and 199,000 and 231,000
after, and JSON 225,000 and 244,000. Minutes earlier the new code got 212,000 three times, and 186,000 with JSON. On six cores it got 39,000 to 71,000 at a load
of over 100, and the old code 114,000 to 127,000 a minute later, as the load fell.

We expected Ratis to be the limit, but its threads took under 40% of a core. In a JSON run of the first
row, the leader's table took 53% of a core and its check 46%. They add up to one because they took turns:
the check waits until the table shows what was acknowledged, and with large entries all the waiting
writes travelled as one. With smaller entries the two overlap. Under 24 JSON writers the table's thread
is now at 100% and the check at 72%, so applying changes to the origin's own table is the limit.

We thought that the wait could not be dropped. Without it, a caller could set a tag to a word, get its answer, and then
increment that tag unrefused. It has since [given way to a list of recent writes](wide-rows.md#a-check-that-does-not-wait).

## Leaving a frozen origin

See [leader failover](leader-failover.md#the-writer).

## Still open

While no origin has the table loaded, after a restart of all three, writes with
increments wait, and a `Writer`'s later writes wait behind them. We preferred that to overwriting a
non-number unchecked. A `Writer` [now outwaits the load](bugs/writer-timed-out-while-tables-loaded.md).
