# An upgraded standby dropped direct writes

**Found by** an independent test of upgrades.

**How it showed.** A standby took a direct write under release 0.2.0, and was upgraded in place. `follow --reload` then dropped that write and exited with 0.

**Cause.** Release 0.2.0 did not note direct writes, and that was read as there being none.

**Fix.** At the first entry after the upgrade, the latest change with no source counts as direct, and so does the latest erasure.

**Test.** `AdmissionTest.aWriteThatTheFormerReleaseSavedAtAStandby…`. The finder's script holds.

**Cost.** A standby that only copied such changes since its last table stops once too, and needs `--drop-direct-writes`.
