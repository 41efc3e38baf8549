# A log of another history was taken for an origin's own

**Found by** an independent reading of the origins' code.

**How it showed.** Only in the test below. An origin whose `log/` had run on in a history that was lost, and which then joined by a Raft snapshot, kept those batches among the right ones.

**Cause.** Only batches that Raft replayed were compared with the disk.

**Fix.** A batch is written only behind the chain that it continues, and a copy of the log must end in the ledger's chain. A file that differs is dropped and fetched again, and what comes is checked against the file before it.
A former cluster's folder is [refused](lost-journal-not-noticed.md).

**Test.** `OriginLogTest.aLogOfAnotherHistoryIsReplaced…`. With the fix taken out, it fails.

**Cost.** One file is read for each gap that is filled.
