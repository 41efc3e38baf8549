# One flipped bit in old log stopped a lone origin for good

**Found by** an independent test of the origins.

**How it showed.** The scrub dropped a damaged file that no table needed. `check` said OK, and after a restart the origin waited for ever for peers that it did not have.

**Cause.** An origin serves only with a whole log, and only one that serves could move the log's start.

**Fix.** A peer now says when it has the same gap. Once all have, or there are none, the gap is a problem in `check`, and the leader drops the log through it, caught up or not. If the live table still needs it, a running origin
first cuts a snapshot from memory. One that has restarted stays unready and names the positions.

**Test.** `OriginLogTest.aGapCountsAsLostOnlyOnce…` and `RetentionTest.aGapThatNoOriginCanFill…`. The first fails with the fix taken out.
The case that showed it, on real processes, failed before the fix and holds with it.

**Cost.** The log before such a gap goes early, and with it the cuts and retired versions that needed it.
