# Large writes starved origins that had many writers (partly open)

**Found by** a longer run of [a stress test](named-writers-exhausted-an-origins-heap.md).

**How it showed.** Three origins with heaps of 1 GiB shared four cores, and had 10,000 named writers. 120 of those sent writes of 100,000 increments for 45 s. Five were saved, answers took up to 27 s, and a small write up to 9 s.

**Cause.** The heaps were full, and the collectors took nearly half of the cores. Each writer's first write after a snapshot copied its whole history, so the histories took 320 MB. Every large body was read into the heap, and then waited without limit to be parsed or refused. The leader took four such writes at once whatever its heap, and finished few in time.

**Fix.** An origin has 15 MiB of large writes under way and 16 MiB waiting, for 3 s at most. It refuses the rest without keeping their bodies. The leader's share for writes follows its heap. A history is copied a page of 2 KiB at a time.

**Tried and dropped.** With the short line alone, two runs saved 10 and 6, and a small write still took 10 to 16 s. With all three, one run saved 12, every answer came within 5.7 s, and every small write within 3.2 s.

**What is left.** A second run, on a busier machine, saved 3. Every answer came within 7.8 s, and every small write within 5.6 s. The script asks for 10 large writes and 5 s, so it stays in `known-issues/` as `large-writes-on-short-cores`.

**Test.** `largeWritesGoOneAfterAnother…` in `WriteIntakeTest`, `aLeaderWithASmallHeap…` in `VettingTest`, and `aWriteAfterASnapshotCopiesLittle…` in `ManyWritersTest`.

**Cost.** A leader with a heap of 1 GiB takes one write of 100,000 changes at a time, and so does each origin's port. On cores this short the leader still changes, and some large writes are answered `unknown_outcome`.
