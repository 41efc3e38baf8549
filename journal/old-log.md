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

Those are the first form's. We blamed the four cores for its rate, which was wrong: see [below](#why-real-processes-did-not-fill-the-link).
A named table's link has a window of 4 MiB, which bounds it to 57 MB/s from each peer at 70 ms.

## Choices

| Question | Chosen | The other |
|---|---|---|
| Which plane? | History, with a window that follows the delay | The bulk plane, as planned. A peer would have to seal each stretch, which writes and syncs it again, and the copier would store it twice. What bulk was wanted for is that it fills a link and backs off, and the window does both. This was reasoned, and not built both ways |
| How large a piece? | 192 KiB, or two batches if that is more. The peer leaves out the batch that the piece before brings | Pieces of 1.8 MB in answers of 1 MiB came first. Even one from each peer is a long queue on a slow link, and Raft blamed the copier's link in the simulator. With 8 batches, the batch that neighbours both fetched wasted 11%, and 16 made large answers again |
| Which order? | Blocks of 4 million changes that double up to 32 million, newest first, each from its start | Piece by piece backwards would make a file of each piece |
| When is it ready? | While a majority of the voters have all of the log | As soon as it serves. An operator who replaces disks in turn would then lose the old log |

Below about 10 Mbit/s, one piece from each peer still queues long enough that Raft calls the link choked. The copy goes on.

## Why real processes did not fill the link

The simulator showed a full link, and real origins copied 27 to 42 MB/s of a gigabit. `benchmarks/far_copy.py` gives them a capped link with a delay, and a log long enough to measure.
A profile showed idle cores, so we printed each answer's time and the window. These are single runs on three busy cores.

| Cause | Change | Gain by itself |
|---|---|---|
| **The chore that indexes the log read it from the peers too,** and each read moved the end of the gap. The copy then dropped its pieces. Their late answers asked for more from where those had ended, and the copy crawled there at one piece a round trip | Pieces outlast a moved end, and the chore waits for the copy | Pauses of 2 to 7 s ended. In the simulator, with eight such reads, 100 MB took 31 s and now take under 7 |
| A window's questions left in bursts, so their answers queued on a link that was idle half the time, and the window shrank | They are spread over the round trip, and a large window moves by an eighth | About 21 to 25 MB/s of 37.5, at 200 ms |
| With batches of 76 KB, a piece took two answers, one of 1 MiB. Its time passed for a queue | Small pieces with no batch sent twice. Answers are compared with those of their size. Only a queue that lasts a round trip counts | None shown: the first cause hid it |
| Verifying took 10 ms a megabyte, on the loop that carries the stream. That alone is a core at 100 MB/s | Workers verify, and answers are still handed over in order | Not timed apart |
| A busy peer said to come back in 400 ms, and the link idled for three round trips after each second's block | 20 ms, and blocks that grow | Not timed apart |

With all but the chore's wait, it copied 37 MB/s of a link's 50 across 70 ms. **80% of a gigabit has still not been shown,** as no run had idle cores.
The copier needs about a core for verifying at that rate, and a cold process's compiler took a third of its processor. The window also reads a starved process as a queue.

We first took the large answers for the whole cause, and mending that changed nothing. The simulator had missed the real one as nothing else in it read the log.
The benchmark's first form also understated every rate: it waited for as many bytes as the leader has, and a copy's files are slightly smaller.

## Traps

- **Log from before a gap may be of another history,** as after a restore from old disks. Only closing the gap shows that. So only the start of the log is ever put off, and a disk with any earlier log is filled before it serves.
- **Erasure takes the start of an origin's log for where the origins have dropped it.** While it copies, the origin therefore reports the start of the retained log, and reads what it lacks from its peers.
- **A learner must not be promoted early.** A lone origin is a majority with the whole log, so its learner would be ready, and removing the first would lose the log.
- A frozen peer cost a second wait of 2 s, as the read-ahead asked it again. It now skips a peer that has left a question unanswered for a second.
