# Upgraded origins could differ by how they had read 0.2.0's state

**Found by** an independent test of upgrades, as a lead from reading. The second cause came from reading the rest of the replicated state.

**How it showed.** In tests of the ledger only. A member that replayed 0.2.0's entries had another state than one that loaded its snapshot of them, and could judge a later copy or stamp otherwise.

**Cause.** Replaying a seed noted holes in its sources. Replaying commits folded old stamps, from which each source's floor is guessed at the upgrade.

**Fix.** The first entry of this release clears what is noted of sources' coverage. Only a commit of this release folds stamps. The snapshot also leaves out the parts of the herald's book that it never reads, so both members' bytes are equal.

**Tried and dropped.** Nothing.

**Test.** `ReleasedLedgerTest.itsEntriesAndItsSnapshotOfThemLeadToOneState` and `theHolesOfItsSeedAreForgottenAsInItsSnapshot`; `RetentionTest.onlyACommitOfThisReleaseFoldsOldStamps`.

**Cost.** None.
