# After a clock was corrected, a `Writer` said that saved writes were lost

**Found by** an independent test of the core.

**How it showed.** The origins' clocks were put forward by 25 hours, so the writer's id expired. It refused a good write with `writes_lost`, and asked for saved changes again.

**Cause.** It compared its idle time, by its own wall clock, with how long the ledger's clock keeps an id. That was the fix of [the first such bug](expired-id-taken-for-lost-writes.md).

**Fix.** The ledger lists the last number of the latest 40,000 expired ids. The refusal gives `next_seq`, which is 1 for an id that this log never gave. Writes are lost only if that is a number which was confirmed with changes.

**Tried and dropped.** The head or chain at the last confirmed position was weighed. A receipt has no chain, and a log that went back may have grown past the position.

**Test.** `ExpiryTest`, `ExpiredIdsTest`, and `WriterTest.originsThatWentBack…` for real losses.

**Cost.** About 0.5 MB in a Raft snapshot at the cap. A writer that stays idle from a return to old disks until 40,000 more ids have expired is not told; that is a known issue.
