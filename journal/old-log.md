# An emptied origin's copy of the log

An origin with an empty disk copied the retained log one answer of 192 KiB at a time, from one peer, oldest first, and served nothing until it had it all.
Across 70 ms that was 2.3 MB/s, so 48 hours of log at 20,000 changes a second (107 GB) would have taken 13 hours. The lone origin of a third region has only far peers.

It now keeps many pieces on their way from all its peers (`ReadAhead`). It serves once it has the log since its tables' snapshots, and copies the rest newest first (`OldLogCopy`).

## Figures

| | 0.4.1 | Now | Method |
|---|---|---|---|
| 8 million changes, 70 ms away: ready with the whole log | 120 s | 19 s | Three real origins under 20,000 changes a second, with proxies that add the delay. One run each, on four cores of a busy machine |
| The rate of that copy | 2.3 MB/s | 18.5 MB/s | The same |
| The same with no delay | 30 MB/s | 26 MB/s | The same. The machine was busier, and the new origin also replays as it copies |
| The share of a link of 200 Mbit/s that it fills, 2 ms and 70 ms away | | Over 85% | `OldLogCopyTest`, simulated, after the first 1.5 s |

Distance now costs little, but **80% of a real gigabit has not been shown:** the four cores, which also ran the other origins, the writer and the proxies, set the rate.
A named table's link has a window of 4 MiB, which bounds it to 57 MB/s from each peer at 70 ms.

## Choices

| Question | Chosen | The other |
|---|---|---|
| Which plane? | History, with a window that follows the delay | The bulk plane, as planned. A peer would have to seal each stretch, which writes and syncs it again, and the copier would store it twice. What bulk was wanted for is that it fills a link and backs off, and the window does both. This was reasoned, and not built both ways |
| How large a piece? | 192 KiB, or 16 batches if that is more | Pieces of 1.8 MB in answers of 1 MiB came first. Even one from each peer is a long queue on a slow link, and Raft blamed the copier's link in the simulator. With 8 batches, the batch that neighbours both fetch wasted 11% |
| Which order? | Blocks of 4 million changes, newest first, each from its start | Piece by piece backwards would make a file of each piece |
| When is it ready? | While a majority of the voters have all of the log | As soon as it serves. An operator who replaces disks in turn would then lose the old log |

Below about 10 Mbit/s, one piece from each peer still queues long enough that Raft calls the link choked. The copy goes on.

## Traps

- **Log from before a gap may be of another history,** as after a restore from old disks. Only closing the gap shows that. So only the start of the log is ever put off, and a disk with any earlier log is filled before it serves.
- **Erasure takes the start of an origin's log for where the origins have dropped it.** While it copies, the origin therefore reports the start of the retained log, and reads what it lacks from its peers.
- **A learner must not be promoted early.** A lone origin is a majority with the whole log, so its learner would be ready, and removing the first would lose the log.
- A frozen peer cost a second wait of 2 s, as the read-ahead asked it again. It now skips a peer that has left a question unanswered for a second.
