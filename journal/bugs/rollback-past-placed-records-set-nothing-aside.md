# A rollback past placed or expired records sets nothing aside

**Found by** following a lead from an independent test of the core. It is open.

**How it showed.** A source was placed at offset 99, version 2 brought its records 0 to 99, and was rolled back. The records were gone, and `check` said OK. So it was with expired records whose entry had been dismissed.

**Cause.** Only a build that starts a source is noted as holding what the log passed unread.

**Tried.** `Coverage.build` called `startedBy(version)` if `built < floor && offset >= floor`. The test then passes, as do the ledger's other tests that were run, `SeamAuditTest` and `UnreadRecordsTest`.
It also refuses builds by position from earlier cuts, and is left out until the tests of standbys and Kafka have run with it.

**Test.** `AdmissionTest.aRollbackSetsAsideWhatABuildBrought…`, an expected failure.
