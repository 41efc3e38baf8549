# A failover that lost nothing needed `--give-up`

**Found by** the project's own records, and shown on real processes by an independent test of restores and standbys.

**How it showed.** A standby had every change, and a plain `adopt` was refused. So the flag was always given, and guarded nothing.

**Cause.** `adopt` compared hosts only with a backup.

**Fix.** It compares them with what the standby has copied: its position, the epochs that led there, and the version and commit in the id of its newest copied table. [The design](../survivors-are-asked.md) says why that needs no feature.

**Test.** `RecoveryRefusalsTest.aFailoverNeedsAWordOnlyIfASubscriberHasWhatWasNotCopied`, and the script `failover-that-loses-nothing-needs-give-up`.
