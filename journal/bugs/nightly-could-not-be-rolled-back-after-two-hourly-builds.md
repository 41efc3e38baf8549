# After two hourly builds, a bad nightly could not be rolled back

**Found by** a trial of the manual as an ad platform's first hour.

**How it showed.** `diff` still compared the two versions, but `rollback --to` said that the snapshot had been cleaned up. With hourly builds, the time to notice a bad build was two hours.

**Cause.** Only two retired versions keep their chains, and a rollback looked nowhere else. The past has each version of the last day.

**Fix.** A rollback also takes its target's chain from the past. It then writes a snapshot of its own, so hosts and the ledger see nothing new.

**Test.** `RollbackOfBuildsTest.aVersionThatOnlyThePastHoldsIsRestored`.

**Cost.** Such a rollback reads and writes the whole table.
