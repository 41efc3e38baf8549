# The write path

The aims were 200,000 changes/s, a small share of the 50 ms allowed for fleet freshness, and retries
that are always safe.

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
refusal. A full disk takes the same path. It costs a commit for each refusal.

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

We chose 5 ms and 3 ms: half the CPU for 4 ms. A fixed gap would slow a lone caller who waits for each
answer, so it applies only after an entry that held several writes. Such a caller gets 270 writes/s over
HTTP, at a median of 3.5 ms.

## Throughput

| Entries; a writer's requests in flight | `Writer`, one change a write, 4 threads | JSON, 16 writers of 500 changes a write | Load |
|---|---|---|---|
| 1 MiB; three of 512 KiB | 198,000, 201,000, 222,000 | 164,000, 166,000, 171,000 | 59 to 78 |
| **256 KiB; six of 256 KiB** | 130,000, 381,000, 353,000 | 319,000, 339,000, 313,000 | 23 to 31 |

The figures are changes/s, in the order of the runs. Each row's first run was on origins that had just
started; we did not find why the 130,000 was so slow. The second row had a quieter machine, so the change
does not account for all of the gain.

We expected Ratis to be the limit, but its threads took under 40% of a core. In a JSON run of the first
row, the leader's table took 53% of a core and its check 46%. They add up to one because they took turns:
the check waits until the table shows what was acknowledged, and with large entries all the waiting
writes travelled as one. With smaller entries the two overlap. Under 24 JSON writers the table's thread
is now at 100% and the check at 72%, so applying changes to the origin's own table is the limit.

The wait cannot be dropped. Without it, a caller could set a tag to a word, get its answer, and then
increment that tag unrefused.

## Leaving a frozen origin

A frozen process accepts connections and says nothing. The writer allows 300 ms plus four times its usual
latency, then sends the same request to the next origin, doubling its patience each time. That origin
holds it until there is a new leader. The figures are in [the origin log](origin-log.md#failover).

## Still open

While no origin has the table loaded, at the first publish or after a restart of all three, writes with
increments wait, and a `Writer`'s later writes wait behind them. We preferred that to overwriting a
non-number unchecked. With a table that takes longer than the writer's timeout to load, those writes fail.
