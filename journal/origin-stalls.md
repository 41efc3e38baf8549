# What stalls an origin during a publish

On separate machines, some publishes ended with a commit of 330 to 375 ms, an origin that was building took up to 200 ms to
reach a safepoint, and a leader that was only fetching the new table fell silent for 100 ms and was replaced. We suspected
the chunks' writeback, and workers at nice 10. We found two other causes. Both were reproduced on one machine, and neither
cure has been isolated on separate ones.

## Deleting a large file

In a [trace](write-path.md#between-zones) of a publish, the Raft log's slowest sync, 48 ms, came while the publishing origin
deleted its spill. So a script synced 600 bytes every 4 ms, while another thread deleted a synced file of 2 GiB. The file
system was ext4, mounted with `discard`.

| Deletion | Took, s | Slowest sync beside it, ms |
|---|---|---|
| At once, twice | 0.52, 0.48 | 83, 74 |
| Truncating by 64 MiB, with a sync and a pause of 20 ms after each step | 1.35 | 22 |
| By 16 MiB, with a sync and 10 ms | 1.98 | 5 |
| **By 16 MiB, with a sync** | 0.78 | 4 |

`Disk.deleteInSteps` now removes spills and old chunks. Segments of the log are too small to need it. A publishing follower's disk
holds up no commit by itself, but all origins delete an old table at about the same moment.

## Growing the heap

On our own machine a publish of 3.3 GB waited 18 ms for a safepoint at worst. A profile of those waits showed workers queued for
ZGC's lock on medium pages, which are 32 MB. ZGC gets memory with `fallocate` on one file, from the thread that wants it, which
cannot stop for a safepoint meanwhile. A kernel with `init_on_alloc` clears the pages in that call, and others that need memory wait
for the file's lock. That is quick here, but the separate machines touch new memory at about 0.35 GB/s.

So we preloaded a library that made those calls take turns at 200 MB/s. Both symptoms appeared at once. Each row is one run,
with all processes on six cores:

```sh
bin/rig fleet --tls --full-jvms --zones 3 --subscribers 1 --relays 1 --rows 600000 --network reference \
  --script build,publish,steady:3s,build:10,wait:3s,publish:one-wave,steady:8s
```

| Heap at the start; target | Growth where nothing was built, MB | Longest safepoint where it was | Needless elections |
|---|---|---|---|
| 256 MiB; 2 GiB. Without the library | Not counted | Under 15 ms; 24 at another origin | 0 |
| 256 MiB; 2 GiB | 446 | 197 ms | 1: the leader was silent with no safepoint, and a commit took 467 ms |
| 512 MiB; 512 MiB, and 2 GiB while building | 78, 42 | 201 ms | 1: the leader took one 32 MB page as staging began, and a commit took 544 ms |
| **1 GiB; the same** | 2, 2 | 172 ms | 0 |

ZGC collects by the rate of allocation that it has seen, so it overshoots when a load begins. Hence the margin. The building origin still
stalls, but it is a follower unless it is the only one named, and the other two commit without it. A rollback is built by the leader, and can
still stall it.

The price is a slower start where new memory is slow: with the machine very busy, the rig began its warm-up 9 to 18 s later, and once 50.
Starting with more than the building target would end that too, at over 2 GiB for every origin, however small its table. An operator can
have that with `-Xms3g`.

A target of 512 MiB is too low for a flood of writes. At full speed the leader collected for 48 s, against 3 s before, and the `Writer`
saved 234,000 to 380,000 changes/s against 311,000 to 351,000. So the target also rises while the log grows by over 2 MiB/s.

## The first write

The first batch took 110 to 340 ms to apply on every origin, while classes and zstd loaded. An origin now makes
a batch as it starts, and in the next two traces no early batch took 60 ms.
