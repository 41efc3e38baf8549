# Pipelined Redis reads were counted twice

**Found by:** An independent test of hosts.

**How it showed:** 100 pipelined reads added 200 to `reads_total`.

**Cause:** The sidecar warmed the cache with a read that counted.

**Fix:** It uses `View.prefetch`, which does not.

**Test:** `ConnectionTest.pipelinedReadsAreCountedOnce`.
