# A rollback to the build that started a source called its records lacking

**Found by:** An independent reading of the checks on stamps.

**How it showed:** Version 2 started a source at 99, and was rolled back. After `rollback --to 2` its 100 records stayed set aside as `rolled_back`, though the table held them.

**Cause:** The ledger kept one version since which tables hold them, and a rollback overwrote it.

**Fix:** `Holders` also keeps the stretches of versions that a rollback has ended. The ledger, a manifest's cursors and the check on builds by position all go by it.

**Tried and dropped**, on paper: a flag beside the version. A build by position from the rolled-back table has a higher number, and would count as holding them.

**Test:** `AdmissionTest.aRollbackGoesByWhetherItsOwnTable…` failed without the fix.

**Cost:** Up to 16 stretches a source, in the ledger's snapshot and in cursors. An older one counts as lacking.
