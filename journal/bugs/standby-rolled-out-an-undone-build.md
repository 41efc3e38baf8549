# A standby went on rolling out a build that the primary had rolled back

**Found by** an independent test of the operator's tools.

**How it showed.** One of the standby's three subscribers had the bad build when the primary's rollback was live. It then reached all three, and read as fresh.

**Cause.** The rollback's table was published as an ordinary build, which waits behind the one that is rolling out.

**Fix.** The follower first rolls the standby back to its own copy of the restored version, and then takes the table.

**Test.** `ReloadTest.aRollbackThereIsOneHereBeforeItsTableHasCome`. Without the fix that fails.

**Cost.** A rollback makes two versions on the standby. One that no longer keeps the restored table waits for the copy, as before.
