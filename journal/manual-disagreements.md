# Where the manual disagreed with itself

An independent reading of the manual of 0.4.0 listed 91 places where two pages disagreed, or where a page promised less than the brief. They were of three kinds.

**A bug that one page admitted and another denied.** Examples are a dropped table's open files, an agent that called a reloading table corrupt, a stamp of a lost history, and a late write after a rewind.
Each has its file in `bugs/`. Those that are still open are in the known issues or the assumptions: a host without room for two tables, a paused machine, a slightly wrong stamp, a lost last part, a forgotten load, and the large writes and crowds that miss 5 s.

**A short page that left out what its reference said.** The guide gave a connector's takeover as 6 s, which is only the case of a kill. The guarantees named no assumption for a promise that an assumption limits.
About forty such sentences now say the same as the reference, or link to it. No promise was weakened by this: each limit was already stated.

**A limit of the design.** Subscribers wait for `adopt` after the origins lose data. A standby is asynchronous. Sources interleave anew after a restore. A restarted host can serve an earlier position, and says how stale it is.
The guarantees list most of these under "Not promised". 5,000 hosts with 10 GB each have still not been run.
