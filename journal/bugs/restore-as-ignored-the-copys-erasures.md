# `restore --as` ignored the erasures of the table that it filled

**Found by** an independent test of upgrades and restores.

**How it showed.** A key was erased from a table that had been restored under another name. The same restore, with the newest lists, brought the row back.

**Cause.** The list was looked up only by the backup's own name.

**Fix.** If the set has a list under the new name, of a table that came from this backup's log, both lists apply. Two that cannot be joined are refused.

**Test.** `RecoveryRefusalsTest.aTableThatIsRestoredUnderAnotherNameAgainKeepsTheErasuresOfBoth`, and the script `restore-as-ignores-the-tables-erasures`.
