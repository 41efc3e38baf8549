# A merge that was run again failed once its cut was released

**Found by:** An independent test of a first hour's use.

**How it showed:** A scheduler repeated `publish --merge --id`, and was told to take a new cut.

**Cause:** A retry was known by the merged rows, which cannot be made without the cut.

**Fix:** A version keeps the digest of its merge's lines, and the command asks about its id before it reads the cut. Asking by the id and stamp alone would have called a job with other lines published.

**Test:** `PublishMergeTest.aRetryIsKnownByItsLinesOnceItsCutIsGone`.

**Cost:** One more request. A merge from before `release-5-1` has no such digest, and still needs its cut.
