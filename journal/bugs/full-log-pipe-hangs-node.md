# A full pipe on standard error hung an origin

**Found by** an independent test based on other systems' bug reports.

**How it showed.** With nobody reading its log, an origin hung at its next line, and a publish through it never ended.

**Cause.** Lines were written on the caller's thread, which could be Raft's.

**Fix.** A node's lines go through a queue of a million characters. Past that they are dropped, and counted in a later line. An error, and the exit, wait up to a second for the queue.

**Test.** `LogQueueTest`.
The case that showed it, on real processes, failed before the fix and holds with it.

**Cost.** A node that is killed can lose its last lines. An embedded subscriber logs through its host's library, as before.
