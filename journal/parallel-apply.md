# Applying on several cores, and what a restart replays

## The problem

One thread applied the log, and filled at about 200,000 changes a second. The same thread replayed it after a restart. A checkpoint was due when the packed log reached a tenth of the table's text,
in the belief that replaying so much takes as long as a load. It took several times as long.

## Two designs

`experiments/replica-designs/run Appliers 500000 1000000` applies a million uneven changes, already unpacked, in steps of 1,000, on four idle cores. These are the last, warm rounds of three runs. All gave the same digest.

| Design | Changes a second | Processor for a change, µs |
|---|---|---|
| One thread | 546,000 to 572,000 | 1.8 to 1.9 |
| **Workers prepare rows for one writer** | 967,000 to 1,106,000 | 2.4 to 2.8 |
| A writer for each of four groups of shards | 953,000 to 1,340,000 | 2.0 to 2.7 |

The two are level within their ranges. Four writers were measured without the part that would cost most: showing a step to views at once, from four allocators and four dictionaries, in one shared file.
And each of their steps waits for the slowest thread, which on a busy host is one that has lost its core.

The one writer never waits. While the next row is not ready it takes later rows itself, and at the end it redoes whatever a helper has not finished. That also keeps the simulator deterministic, where helpers always come too late.
An earlier prototype spun until its helpers were done, and stood aside whenever a stage existed. That is now most of the time.

Helpers cost 40% more processor, so they are woken only for steps of 400 rows or more. A host at 100,000 changes a second hardly used them.

## Checkpoints by cost

Two limits pull against each other. A restart should not replay for longer than it loads, and a day's checkpoints should stay under 100 GB.

| Option | Outcome |
|---|---|
| Write one when the replay would take half a load | About 400 GB a day at 10 million rows, by arithmetic |
| A budget of bytes a day | A small table would spend it all for nothing, and a burst would have to wait for it |
| **When the replay would take a whole load and 3 s, and there has been a change for every 560 bytes** | Chosen. Writes then follow the rate of changes, whatever the table's size |

A reload is now credited with the replay that it spares, at 25 MB for a second. The speed of the host's link is assumed, and not measured.

## A restart, measured

A million rows and 1.6 million changes since the checkpoint, on twelve cores shared with the origin, in turn with release 0.3.0:

| Seconds until ready | 0.3.0 | Now |
|---|---|---|
| Straight after a load | 3.0, 2.8, 2.6 | 3.0, 2.9, 2.9 |
| After those changes | 8.7, 7.1, 6.9 | 6.5, 6.1, 5.8 |

No checkpoint had been written in these runs, so the gain is that of the helpers, with unpacking and reading ahead. It is a third of the replay, and not the half that warm code shows. The ratio of 2.0 to 2.2 just misses the aim of 2.
Steps of 4,000 changes for a late table came afterwards, and have not been measured. Nor has a restart at 10 million rows.
