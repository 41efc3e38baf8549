# The restore of a standby's backup said that it takes writes

**Found by** an independent test of restores.

**How it showed.** `restore` printed "It takes writes", and every write then waited for a follower.

**Cause.** Such a table is a standby until `tidemark.followed` is retired, as the manual says. The command's last sentence was the same for every backup.

**Fix.** It names that step. It does not take it, since a takeover is final, and turns what the primary had set aside into entries here.

**Test.** `RecoveryRefusalsTest.theRestoreOfAStandbysBackupSaysWhatItsWritesWaitFor`.
