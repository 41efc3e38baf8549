# After a revert, the audit refused right nightly builds

**Found by** an independent test of the past.

**How it showed.** A direct writer's increments were reverted. Builds by offsets were then refused night after night, with advice to correct a right stamp.

**Cause.** The audit counts back from the live table through the log, which still has those increments.

**Fix.** It passes over keys with void changes, as over erased keys.

**Test.** `BuildAfterRevertTest.theAuditTakesNoRevertedIncrementForEvidence`.

**Cost.** While the log has them, those keys show no wrong stamp either.
