# Watching rows

## The problem

A bidder keeps an index of its campaigns. `Listener` gave it operations, so it had to read each row again, had no row before, and after a build or a gap was told only that "any row may have changed".
Deadlines gave no event at all. A scan and a listener could not be joined at one position.

## What was chosen

The writer copies the packed row on each side of a step into a queue for each watcher (`Tap`). All other work is the watcher's, on its own thread.

One rule covers whatever cannot be told row by row. The writer ends the run of steps with a scan, and begins the next with another, and the watcher compares the two. That serves for a build, a rollback,
an adoption, a repair, a write too large to copy, and the changes that come while a long first state is being read. Shards with equal digests are skipped, and so are images at the same address.

A deadline changes no memory, so the watcher must find it. It keeps a copy of the rows that will lose a tag soonest, within half of its memory, and asks for a scan when the time passes what it knows.
While all of its rows fit, that copy is whole. It then stands in for a scan that cannot be had: of a rotted row, or of a table that was dropped to make room or replaced after a failure.

## What it costs

One run of `bin/rig reads watch --rows 1000000`, on a busy machine, so differences under a microsecond are noise. [Timings](../docs/internals/timings.md) has the command on an idle one.

| | Writer | Watcher |
|---|---|---|
| A change, with no watcher | 3.0 us | |
| With one: of no row; of all rows; stopped | 3.5; 3.5; 3.6 | 0.03; 5.0; none |
| With four of all rows | 4.6 | 4.8 each |
| The first state: of all rows; of a prefix | | 3.1 s; 0.24 s |
| A build that changes 1%: of all rows; of a prefix | | 0.58 s; 0.24 s |

## The other options

None of these was built. Their figures are reckoned for 10 million rows of 1 KB.

| Option | Why not |
|---|---|
| A whole copy in every watcher, fed by keys and views | It needs no hook in the store, but takes over 10 GB of heap beside a table of 3 GB. Tailing a large table from a sidecar would be refused |
| Hand the watcher a view on each side of a step | Nothing is copied, but a stopped watcher holds all replaced memory for 10 s, and at the cap changes wait for it |
| Spell rows out on the writer | That is most of the watcher's 5 us a change, and would more than double the writer's 3 |
| Compare the versions on the writer at a switch | Seconds in which no change is applied |
| Take a build's rows from its delta | A snapshot, a rollback by a switch and a repair have none |
| Tell of expiry when a sweep frees the tag | Up to an hour after views have hidden it, so an index would go on bidding |
| Start over whenever the queue fills | At 2,000 changes a second, 64 MiB fills in about 35 s, and a first state takes as long. The watcher would never finish |
| A callback on a thread of ours | A sidecar's socket needs back pressure, and a fake needs no thread. Pulling gives both |

## What the tests found

- A stopped watcher seemed to keep a change from fitting under the cap, though its scan had been ended and 15 MB freed. The allocator looked only at the first slab with room, whose cells were untouched and so
  counted as growth. Any scan could cause that. The first fix moved that slab back only when a cell was freed, and the test failed in the same place: its own few freed cells had hidden it. It now also moves when they run out.
- A host with no tick goes by its wall clock, and forgets that when the log's time comes. So a view's time can fall once, and a watcher must be given rows back.

`WatchModelTest` checks every `Synced` against plain maps, `rig sim --watch` holds watchers to views under all of the simulator's faults, and `WatchingNightsTest` does so over HTTP while processes are killed.

## What is left

Keys are hashed, so a prefix saves spelling rows out but not the walk. A watch without a whole copy starts over after a failure of its host's threads, where the stopped table could still have been scanned.
