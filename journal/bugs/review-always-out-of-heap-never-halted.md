# A build that made every review run out of heap was never halted

**Found by** an independent test of recent fixes.

**How it showed.** A review sized an array by a number in the table, and a bad build made that number huge. The build stayed `rolling`, and the good one behind it stayed `queued`. Release 0.2.0 halted it.

**Cause.** Since [a lack of heap stopped being a veto](review-out-of-heap-was-a-veto.md), the review was asked again without limit.

**Fix.** A review that has run out of heap on one version for a minute, and at least three times, has vetoed it. Any answer starts the count again.

**Test.** `HeapShortageTest`, and the long `HostCodeTest.aVersionWhoseReviewAlwaysRunsOutOfHeapIsVetoed`. `aReviewThatRunsOutOfHeapIsAskedAgain` covers the other side. The independent script now reaches the good build, in about 90 s.

**Cost.** Such a build halts a minute later than in 0.2.0. A host that lacks heap for that long for reasons of its own vetoes a good build.
