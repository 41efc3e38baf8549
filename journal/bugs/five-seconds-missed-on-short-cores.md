# The 5 s is missed when cores are short (too few cores)

**Found by** reading the guarantees against the brief, and by the audit's `side-by-side` with seed 6009.

**How it showed.** On a busy machine, bidders were 13.7 s stale, and said so. The old cluster's own writes took 4.5 s. [Another run](../faults-found/sixth-check.md) of that seed passed, with 4.1 s.

**Cause.** Too few cores. On 5a3f73e8 that seed was run once each with both clusters and Kafka on one core, and on three. On one, reads were up to 9.7 s stale, and a bidder was not ready after 90 s. On three it passed, with 3.8 s.
The checker found no understated staleness in either.

**Fix.** None. The guarantee assumes spare processor time, and staleness says when it is missed.

**Test.** None. [Large writes](large-write-misses-five-seconds.md) have their own.
