# An increment outlived its tag in a staged row

**Found by** a fresh seed of `ExpiringEditsTest`, 37770140813529.

**How it showed.** A stage had a tag that the version lacks, and so the wrong digest. A host compares that with the agreed digest before it serves a new delta.

**Cause.** A delta's edit of a row that has since changed is staged as a partial row, which takes the replayed changes. An increment of a tag that it lacked made that tag with the increment's deadline, where the true tag kept its earlier one.
Merging with the served row drops such tags. But if the served row had expired altogether, nothing was merged.

**Fix.** An absent served row is merged as one with no tags.

**Test.** `ExpiringEditsTest.anIncrementDoesNotOutliveItsTagInARowThatHasExpired`.
