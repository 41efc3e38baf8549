# Reverted values outlasted later builds

**Found by** a trial of the manual as an ad platform's first hour, and an independent test of the past.

**How it showed.** After a revert, a running job's values lost to the reverted ones. A warehouse job could not change those tags on any night, so a user whom it opted out stayed in.

**Cause.** A build took the bad changes from the log again, and then kept the revert's rows over its own, as it keeps an hourly build's.

**Fix.** A job's rows are rolled forward without void changes, and no revert is kept. A build that relied on a revert which is then halted is halted too. See [the design](../void-changes.md).

**Test.** `BuildAfterRevertTest.aJobFromBeforeTheChangesAndEveryWarehouseNightGetTheirOwnRows`, and the three after it.

**Cost.** Such a build reads the reverted period once more. A table server of 0.5.0 refuses it.
