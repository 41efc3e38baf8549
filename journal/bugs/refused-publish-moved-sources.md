# A refused or interrupted publish moved sources

**Found by:** An independent test of the nightly build.

**How it showed:** A stamp named a source that had not written yet. The publish was refused at its commit, or stopped just before.
The source stood at the stamped offset all the same, so its feed skipped records that no table held.

**Cause:** The sources were created in entries of their own, before the version was replicated. The checks on reused offsets and
started sources also ran beside the commit, so a rewind could come between.

**Fix:** The commit carries the build's `Premises`. The entry that applies it asks the ledger's `Admission`, which judges them and
starts the sources. A rollback to a table from before a source's start sets the missing range aside, so `check` shows it until a
build brings it back.

**Test:** `AdmissionTest.onlyACommitThatIsTaken…`, `aSourceThatStartsOrGoesBack…` and `aRollbackToBefore…`, on the new interface.
The script failed before and holds now.

**Cost:** Two new commands in entries of format 4, and one more Raft entry at the start of each publish. A full queue is now
refused before the upload.
