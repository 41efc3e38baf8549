# The store: off-heap rows, or mapped files under an overlay

A subscriber holds 10 GB that takes 17 changes a row each day and a refresh each night. Reads must
show one whole state, take no lock and make no garbage, in 1.25 times the rows' bytes. We built both
candidate designs. The off-heap store is the product; the other is `experiments/mapped-store`.

All figures are from one 32-core virtual machine (AMD EPYC, JDK 25) that **other work shared**, at
load averages of 7 to 200. A dependent cache miss cost 145 ns there over 4 MB and 218 ns over 1 GB, so
the third-level cache was of no use. Rows are the rig's, about 1.1 KB with 45 tags.

## The two designs

| | Off-heap | Mapped |
|---|---|---|
| A change | Writes a new image of the row | Writes it to an overlay on the heap |
| Memory comes back by | Freeing the old image; moving rows out of the emptiest slab | Rewriting the one of 256 files with the largest overlay, once overlays pass 15% of the table |
| Built | Everything | Changes, digest, whole-state reads and compaction. No staging, scans or scrub, and a view may lag only one change to a row |

`bin/rig reads day --rows 1000000 --store tidemark,mapped`: 17 million changes, one run each. The
mapped files were on tmpfs, which spares that design the disk. `--drift 1000` makes every other change
pad a uniformly chosen row, by up to 1 KB at noon.

| | Off-heap | Mapped | Off-heap, drift | Mapped, drift |
|---|---|---|---|---|
| Worst hourly memory over encoded rows | 1.13 | 1.18 | 1.12 | 1.20 |
| Over raw keys, names and values, at hour 24 | 1.23 | 1.28 | 1.21 | |
| Writer's CPU a change | 2.7 us | 4.8 us | 3.0 us | 9.6 us |
| Written to files a change | 0 | 1,356 B | 0 | 4,189 B |

The kernel's count of resident memory beyond the heap ran 160 to 170 MB above the off-heap store's own
at the day's end, the JVM's code and tables included. A later run of the off-heap store, without drift, gave 1.14 and
1.24, and 2.1 us a change.

`bin/rig reads switch --rows 1000000 --store tidemark,mapped --rate 20000 --readers 1 --read-rate
100000 --quiet 30s --jvm=-Xmx4g`, four quiet phases each:

| | Off-heap | Mapped |
|---|---|---|
| Median read | 0.9 to 1.0 us | 1.3 to 1.5 us |
| p99.9 | 45, 48, 53 and 2,039 us | 86 us, 9 ms, 122 ms and 683 ms |
| Collections | 0 | 5 |

We expected the overlay to lose badly, and it did not. Hot keys absorb most changes, so on the rig's
traffic it rewrites only about one row for each change, and its lookups are nearly as fast. It lost
on three counts: 1.8 to 3.2 times the writer's CPU; 230 to 720 GB written a day at 2,000 changes/s,
where the off-heap store needs no working disk at all; and its tail. The two worst tails came in
phases with collections, so they count against an overlay *on the heap*. Moving it off the heap needs
the allocator and the reclamation that make up most of the other design.

## Where the first design changed

**Twin indexes instead of an overlay for a staged version.** The first design was to read through an overlay
after the switch and fold it in. That adds a cache miss to reads just when they must not slow. A
staged shard instead gets a copy of its index, about 14 bytes a row, and shares equal rows. Folding is
then only freeing. At 10 million rows, a 1,110 MB delta raised memory by 1,340 MB. We did not build the
overlay form.

**No directory of tags in a row.** The prototype found a tag 2.4 times faster with one, at 4 bytes a
tag. On these rows that is 16% more memory, which would take 1.13 past the limit of 1.25.

**One reservation of addresses for the process, never unmapped.** An expired reader or a rotted slot
then reads wrong bytes, which a check catches, instead of faulting. The allocator's books are on the
heap for the same reason. [What rot tests found](faults-found/store.md) all the same.

## Lookups

The two designs were level: 698 ns of CPU against 734 to find a row, and 1,088 against 996 to copy it, from `bin/rig
reads lookups --rows 1000000 --store tidemark,mapped` as it then was. [Lookups](lookups.md) has the comparison with
other stores.

## Reads across a switch

`bin/rig reads switch --rows 10000000 --runs 3 --quiet 8s --jvm=-Xmx6g`: 11 GB, a 10% delta, 2,000
changes/s, 200,000 reads/s on two threads, timed from when each was due. The refresh covers staging,
replay, the switch and folding, on half of the writer's time. It drives the store alone, without the
network or decompression. The run had raised priority, and no collection fell in any phase.

| Run | p99.9 before, during, after (us) | Worst before, during, after (us) | Refresh | Slowest batch in it |
|---|---|---|---|---|
| 1 | 53, **45**, 67 | 978, **216**, 522 | 6.7 s | 21 ms |
| 2 | 43, **42**, 40 | 200, **165**, 115 | 9.2 s | 16 ms |
| 3 | 45, **42**, 47 | 247, **305**, 2,396 | 5.8 s | 10 ms |

Both targets are met. In one of two runs at 1 million rows and 20,000 changes/s, a collection fell in
the refresh and reads stalled for 32 ms: the writer's short-lived garbage brings the host's next
collection nearer.

Three later runs had three cores, one reader at the same total rate (`--readers 1`), ordinary priority and a machine at
a load near 100. No collection fell in any phase.

| Run | p99.9 before, during, after (us) | Worst before, during, after (us) | Refresh | Slowest batch in it |
|---|---|---|---|---|
| 1 | 54, **53**, 44 | 300, **336**, 95 | 5.3 s | 22 ms |
| 2 | 51, **44**, 42 | 304, **213**, 116 | 8.7 s | 32 ms |
| 3 | 2,136, **3,164**, 37 | 5,997, **4,057**, 185 | 9.0 s | 20 ms |

The third misses the p99.9 target, at 1.48 times. Its stalls began before the refresh and were about a scheduler's
time slice long, so we suspect that the reader shared its core. We did not confirm it.

## Loading

`bin/rig reads load --rows 1000000`, one thread, three runs at a load of 140: hashing a chunk 3.6 to
5.3 GB/s, which workers do; copying it in 0.25, 2.3 and 0.48 GB/s; scrubbing 2.0 to 2.2; scanning 1.5
to 2.0. The slow loads were the virtual machine's first touch of fresh pages: see [loading.md](loading.md).
A table of 30 million 20-byte rows loads, scrubs and reads back right, at 40 bytes of
overhead a row; we have not tried that many 1 KB rows.

## Races

`bin/rig reads races --cpus 2` saw no forbidden outcome in 10.7 million races against changes, 76,000
against the switch and 9.3 million against expiry, of which 1.6 million views expired. With the check
for expiry removed, `ConcurrentReadsTest` fails within half a second. After the path of a lookup was
shortened, all 42 of jcstress's configurations passed again.
