# A subscriber's backup named the features of the new, empty origins

**Found by** an independent test of upgrades and restores.

**How it showed.** After the manual's rescue, the log named no writers for ten minutes, and `history`, `revert` and blocks were refused.

**Cause.** The host's status gave the features of the catalog that it was offered.

**Fix.** It gives those of the last catalog of its own history, as it does for the table's settings.

**Test.** `RecoveryRefusalsTest.aSubscribersBackupNamesTheFeaturesOfItsOwnCluster`, and the script `rescue-backup-loses-its-features`.

**Cost.** A host that was restarted after the loss has seen no such catalog. Its backup's features still come ten minutes after the restore.
