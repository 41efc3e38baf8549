# After an upgrade, a table from before a source's start hid its records (open through a backup or a follower)

**Found by:** An independent test of the latest fixes.

**How it showed:** Under 0.2.0, version 2 started a source at 99. After the upgrade, a rollback to version 1, or a build from a cut of it, counted 101 records as 1. Nothing was set aside.

**Cause:** The upgrade gave each source a floor, but took every version to hold the records below it.

**Fix:** `Unnoted` goes through the remembered versions at the upgrade. The first stamp that names a source counts as its start, as does a build of 0.1 before that, whose stamp is unknown.
Rollbacks are followed too, so one that 0.2.0 made shows at once. The next batches state the result, and a subscriber that has had none takes it from a manifest.

**Still open:** Through a backup of 0.2.0, or a follower of it, no stamps come. A ledger test shows each; neither was run with real processes.

**Tried and dropped**, on paper:

| Rule | Why not |
|---|---|
| Set aside every source's records when such a backup is restored | Every right restore would fail `check` |
| The follower names the version at which it first sees a source | 0.2.0 makes the source before it commits the version, and the follower may be away |
| At a takeover, count all earlier tables as lacking | Every rollback after an ordinary upgrade would fail `check`. Limited to sources with a floor, it misses those that had a change when first seen |

**Test:** `AdmissionTest.aTableFromBeforeTheFormerRelease…` and `theFormerReleasesRollback…`, and `CursorTrackerTest`. `theFormerReleasesLaterTables…` covers the other side.
The script broke before the fix and holds with it, in both cases. `aBackupOfTheFormerRelease…` and `aFollowerOfTheFormerRelease…` are expected to fail.

**Cost:** A source that a connector had read from its beginning looks the same. A rollback to before its first stamp under 0.2.0 sets aside records that are not missing, until a build or an operator clears them.
A build that 0.2.0 itself took from a cut before the start is not found afterwards.
