# A subscriber's backup lacked a source that its table had started

**Found by** an independent attempt to break the checks on stamps.

**How it showed.** A build started a source at offset 99, and no change followed. A subscriber's backup had the build's rows and no such source, so after a restore 110 records counted 210.

**Cause.** The start is stated only with the next batch. A version's manifest had the cursors from before its commit, and a subscriber that had a table ignored them.

**Fix.** A version's manifest has the sources that its commit will start, and a rollback's says whose earlier records its table lacks. A subscriber takes both over when it switches.

**Tried and dropped**, on paper. Carrying only the start turns a doubling into a silent loss once that build is rolled back.

**Test.** `BackupTest.aSubscribersBackupHasTheSourceThatItsTableStarted`. The script counted 210 before the fix, and 110 with it.

**Cost.** Until the next change, a subscriber's backup may still call records `rolled_back` that a later build has brought again.

**Replaced in 0.4.0** by [one captured value](../captured-state.md), as this fix covered only the starts of sources.
