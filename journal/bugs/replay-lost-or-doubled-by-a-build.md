# A replayed record was lost or doubled by a build

**Found by:** An independent test of the nightly build.

**How it showed:** A record that adds 10 to 2 was set aside. Replayed after a build that held it, it gave 22. Replayed before a
build that had skipped it, 2.

**Cause:** A replay keeps its old offset, so every later stamp claims it. No stamp says what the job did with a bad record.

**Fix:** A build owns every offset up to its stamp. The ledger keeps the highest stamp of each source, and refuses a replay at or
below it. The first build that passes a replay is refused unless forced. Both are judged in their entries, and go through backups
and to standbys.

**Tried and dropped:** Measuring a replay by position was dropped on paper: a job that holds the record would double it, and once
it left the log every night would be refused.

**Test:** `AdmissionTest.aRecordThatABuildHasPassed…` and `theFirstBuildThatPassesAReplay…`, and `SeamStoriesTest`, which failed
without the fix. The script holds.

**Cost:** With offsets stamps, a replay means one forced publish. [Release 0.2.0's replays](upgrade-left-replays-and-starts-unchecked.md) were mended later.
