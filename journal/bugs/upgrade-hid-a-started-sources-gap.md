# After an upgrade, a table from before a source's start hid its records (open for a table that 0.2.0 itself rolled back)

**Found by:** An independent test of the latest fixes.

**How it showed:** Under 0.2.0, version 2 started a source at 99. After the upgrade, a rollback to version 1, or a build from a cut of it, counted 101 records as 1. Nothing was set aside.

**Cause:** The upgrade gave each source a floor, but took every version to hold the records below it.

**Fix:** `Unnoted` goes through the remembered versions at the upgrade. The first stamp that names a source counts as its start, as does a build of 0.1 before that, whose stamp is unknown.
Rollbacks are followed too, so one that 0.2.0 made shows at once. The next batches state the result, and a subscriber that has had none takes it from a manifest.

**Through a follower** no stamps come. A source that first appears while the cluster is followed, past offset 0, now counts as lacking its earlier records until the next followed build is here.
Each copy names the first version there that can be such a build: the newest, or the one after it if that is a rollback. At a takeover the source is set aside if that version is not here, or if it has had no change,
as 0.2.0 makes a source before it commits. Otherwise no build started it. Following begins only while no version is on its way there, so the first table is no older than any start, unless 0.2.0 has rolled back.
With a real 0.2.0, a rollback on either side set 100 records aside, and a placed source set none.

**No fix exists** for 0.2.0's own rollback, in its backup or at a standby that began after the start. Two real clusters of 0.2.0 started a source at 99 in version 2. One then rolled back, and lacked 100 records. The other published a right build that reset the counter.
Their backups were equal, apart from the log's id, the time and the address. A follower sees that there was a rollback, but not whether any build started a source. Either copy serves just what 0.2.0 served.

**Tried and dropped**, on paper:

| Rule | Why not |
|---|---|
| Set aside every source's records when such a backup is restored | Every right restore would fail `check` |
| At a takeover, count all earlier tables as lacking | Every rollback after an ordinary upgrade would fail `check`. Limited to sources with a floor, it misses those that had a change when first seen |

**Test:** `AdmissionTest.aTableFromBeforeTheFormerRelease…` and `theFormerReleasesRollback…`, and `CursorTrackerTest`. `theFormerReleasesLaterTables…` covers the other side.
The script broke before the fix and holds with it, in both cases. `aFollowerOfTheFormerRelease…` was expected to fail, and the two tests after it cover a takeover and the other side. `aBackupOfTheFormerRelease…` is expected to fail.

**Cost:** A source that a connector had read from its beginning looks the same. A rollback to before its first stamp under 0.2.0 sets aside records that are not missing, until a build or an operator clears them.
A build that 0.2.0 itself took from a cut before the start is not found afterwards.
A source that was placed while the cluster was followed, or whose offsets start above 0, looks like one that a build started. An independent test met that false entry with an idle source that counts from 1. It stays, as 0.2.0 starts a source of one record with the same empty write; `norOneThatCountsFromOne` is expected to fail. A first `follow` waits out a rollout of 0.2.0. A copy and the ledger's snapshot have one more number.
