# The 5 s is missed when cores are short (no fix)

**Found by** reading the guarantees against the brief, and by the audit's `side-by-side` with seed 6009.

**How it showed.** On a busy machine, bidders were 13.7 s stale, and said so. The old cluster's own writes took 4.5 s. [Another run](../faults-found/sixth-check.md) of that seed passed, with 4.1 s.

**Cause.** Probably too few cores. That was not confirmed.

**Fix.** None. The guarantee assumes spare processor time, and staleness says when it is missed.

**Test.** None. [Large writes](large-write-misses-five-seconds.md) have their own.
