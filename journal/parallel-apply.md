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

## A reboot, profiled

An agent with 10 million rows took 22 to 26 s on four cores, for a target of 20. We profiled one with 4 million rows and 2 million changes, without the start-up cache, on a machine where the same run took 31 to 48 s of processor.

| Share of the processor | Work |
|---|---|
| 25% | The two compilers. Over a quarter of the replay's time was in code that they had yet to optimise |
| 23% | Workers loading: 6 hashing, 7 reading and looking up each chunk's names, 5 renaming, 4 huge pages |
| 18% | The writer replaying, which is the replay's critical path |
| 15% | Its helpers |
| 5% | The writer placing rows |

| Change | Effect |
|---|---|
| Every worker asks for huge pages, and small ones are not touched first. One thread had taken 9 to 13 ms for each, nearly all of it the virtual machine's first touch | The load went from 8.4 and 7.4 s to 5.8 and 5.5, with the next two rows' changes also in place |
| The writer does not read again an image that a helper has checked, and reads ahead 32 rows, not a whole step that overflows its cache | Its time in the replay went from 9.6 to 7.4 s in one pair of profiles. The replay's wall time showed no gain |
| A file that no reader can see yet keeps no garbage for views | The file ends 5% smaller |
| Checkpoints go by their stored size, which is 0.8 of the memory, at 530 bytes a change | A tenth fewer changes to replay in the benchmark |
| A checkpoint is due at half a load and 2 s, as the measured rate is that of warm code | A late restart takes 1.4 to 1.8 times a fresh one, from 2.1 to 2.3, with all of the above. Small tables write up to half as many checkpoints again |
| Allocating one small page and letting the collapse fill in the rest: dropped | 0.3 to 8 ms a page, but the file would have a hole for a moment |
| Steps of 16,000 changes; a second optimising compiler; its default thresholds: dropped | Each seemed to gain, but within the noise |

The reboot took 27.1, 20.2 and 19.8 s, with other measurements filling the other cores: still a miss. The replay takes about 2.3 µs a change, as before.
A quarter of the writer's time now goes to helping its helpers, and another to cache misses in the allocator's books, which a shared file has for each 64 KiB. The helpers stand idle while it links and frees.
Working out the next step meanwhile, or replaying each shard as it loads, would be the next designs. We built neither.
