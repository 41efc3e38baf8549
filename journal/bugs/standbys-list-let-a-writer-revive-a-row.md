# With a standby's list, a named writer brought an erased row back

**Found by** an independent test of restores. The twin at a takeover was found by reading.

**How it showed.** The primary's backup was restored with `--erasures` from its standby. A named writer sent again a write from before an erasure, and it was saved.

**Cause.** A standby has no named writers, and a sender that the list did not name counted as having sent nothing before the erasure.

**Fix.** A writer's numbers count only in a list of the backup's own log. With any other, named writers get 409 `key_erased` for the keys that the backup does not show as erased. That takes in a restored cluster's list, which may stem from a standby's.

A standby of a restored cluster inherited its screens, though named writers start there at 1. After a takeover their new changes to those keys did nothing. They are now refused.

A standby with no table yet may list erasures that it has not copied, so its offsets do not bound them. Sources are then screened as with a list of release 0.2.0. `ReloadTest.aStandbyWithNoTable…` shows it, and fails with that rule taken out.

**Test.** `ErasedRestoreTest.aStandbysListLetsNoNamedWriter…` and `aRestoredClustersStandby…`. Both failed before. The case that first showed the bug now holds, as does its control. `aNamedWritersChangeThatMayBeOlder…` wanted the writer's next number to be saved with a restored cluster's list. It now wants a refusal, and the change saved by a `Writer`.

**Cost.** After such a restore named writers are refused those keys for good. New changes to them go in by a `Writer` or `write --erased save`.
