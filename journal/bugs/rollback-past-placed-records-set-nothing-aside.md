# A rollback past placed or expired records set nothing aside

**Found by** following a lead from an independent test of the core.

**How it showed.** A source was placed at offset 99, version 2 brought its records 0 to 99, and was rolled back. The records were gone, and `check` said OK. So it was with expired records whose entry had been dismissed.

**Cause.** Only a build that starts a source is noted as holding what the log passed unread.

**Fix.** The first build whose stamp reaches those records counts as having started the source.

**Test.** `AdmissionTest.aRollbackSetsAsideWhatABuildBrought…`, which failed before. A rollback to a later table is the other side.

**Cost.** A build by position from a cut before that version is refused, as it would drop them too. If an earlier build by position had them already, nothing shows that, and the entry must be dismissed.
