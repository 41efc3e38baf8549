# Lists taken just after the first erasure had secrets of their own

**Found by** an independent test of restores.

**How it showed.** A restored cluster's list was refused beside an earlier backup of its former cluster, as being of another log.

**Cause.** Until the leader had stored its first list, each request for one drew a new secret.

**Fix.** `GET /v1/erasures` waits for the first stored list, and answers that the origin is busy after a minute.

**Test.** `ErasedRestoreTest.listsThatAreTakenRightAfter…`, which failed before. No test reaches the minute.

**Cost.** A backup or a new standby right after a cluster's first erasure waits until the leader's next look, which comes once a second, and its fold.
