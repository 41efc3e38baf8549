# A forced hourly build spent the nightly job's guard

- **Found by** an independent test of the fixes to builds.
- **How it showed:** After `--changed-only --force=replayed`, a whole build dropped the replay unasked.
- **Cause:** The ledger took any build's offsets for the whole table's.
- **Fix:** Under the strict rules a build of changed rows waives nothing for later builds: no replay, no gap and no former log's writes.
- **Test:** `UnreadRecordsTest.aForcedBuildOfChangedRowsLetsNoWholeOneDropAReplay`.
- **Cost:** Each hourly build by offsets needs the flag until a whole build has had it.
