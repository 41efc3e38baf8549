# The seam audit ran an origin out of heap

- **Found by** an independent test of publishing.
- **How it showed:** 2,000 rows of 1 MB each took an increment while the job ran, and the origin exited during the publish.
- **Cause:** The audit copied the whole live row of every traced key, and the whole built row of every sampled key.
- **Fix:** It keeps only the tags that it compares, and a hash in place of a long value.
- **Test:** `SeamAuditTest.itCopiesOnlyTheCountersOfLargeRows`.
