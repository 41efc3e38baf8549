# The way to a rollback led through the version that it undid

**Found by.** Independent tests of publishing and of recorded histories.

**How it showed.** A host that had been away returned while a rollback was rolling, and served the bad table on its way.

**Cause.** The undone version stays live until the rollback's rollout ends, and the catalog did not say that it was undone.

**Fix.** The catalog names the newest undone version. A host that lacks it, or is starting, goes straight to the rollback, whatever its wave.

**Test.** `AdmissionStoriesTest.itGoesStraightToARollback…`, and the invariant `NOT_UNDONE`. The independent scripts failed on 0.2.0.

**Cost.** The catalog is format 3. Such hosts take a rollback before its canaries have tried it.
