# Named writers within the cap exhausted an origin's heap

**Found by** an independent stress test.

**How it showed.** With 10,000 named writers of about 800 writes each, origins with a heap of 1 GiB exited with `OutOfMemoryError`, and again after each restart.

**Cause.** The writers' histories take 160 MB. A Raft snapshot encoded them into an array that doubled, copied that, and copied it twice more to save it, while the last snapshot was still held. Sending one encoded all of it at once, and receiving one doubled and copied again. `/v1/cursors` spelled its whole answer before it asked the port's budget.

**Fix.** A snapshot is a `Rope` that shares each history with the ledger, until that writer's next write. It is saved a megabyte at a time, and encoded for a peer only as the link takes it. So the heap holds the histories twice at most, and three times while a snapshot is being installed. `/v1/cursors` asks the budget first, and streams. No format changed.

**Tried and dropped.** Nothing.

**Test.** `ManyWritersTest`, `RopeTest`, and the large snapshot in `RaftDriverTest`. The case that first showed the bug now holds. So does a longer one, in which every writer then writes, one origin is wiped, all restart, twelve callers ask for the cursors at once, a backup is taken, and 120 writers send large writes. Under those last the origins live, but three of them on four cores saved hardly any.

**Cost.** A writer's first write after each snapshot copies up to 16 kB. `/v1/cursors` can answer 429.
