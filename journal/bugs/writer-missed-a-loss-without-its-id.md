# A `Writer` that had lost its id was not told that origins went back to old disks

**Found by** reading, as what [an earlier fix](clock-step-made-a-writer-report-lost-writes.md) had left.

**How it showed.** In a test: a writer stayed idle until its id was no longer listed, and was told nothing. Nor was one whose write timed out while the origins were away, once the log had grown past its last position.

**Cause.** Only the id's numbers showed a loss. The list of expired ids has an end, and a writer leaves an id after a write with no answer.

**Fix.** Histories part only where an origin starts anew, and the ledger keeps those places. Each confirmation names the last one before its position. A writer that takes a new id sends both, and is told if the log ends before that position or has another restart there.

**Tried and dropped**, on paper. Keeping every id takes room without end. Asking after each broken connection fails for a writer that is paused. Ending all ids at a restart would put writes in doubt in each rolling restart.

**Test.** `WriterTest.aLossShowsWithoutTheOldId`, with and without a loss. It gives the writer the refusal or the timeout itself, and real origins answer the rest. `ExpiredIdsTest.aLossShowsHoweverManyIds…` was expected to fail, and wanted `next_seq`. It now wants another restart at that position.

**Cost.** Eight bytes in each answer, and one more Raft entry for such a new id. The ledger keeps 256 restarts: a writer that saved nothing through that many, and whose id the origins cannot answer for, is told once that writes may be lost. An HTTP caller still has only `next_seq`.
