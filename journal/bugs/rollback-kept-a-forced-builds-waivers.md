# A rollback kept a forced build's waivers

**Found by:** An independent attempt to break the checks on stamps.

**How it showed:** A forced build dropped data, and a rollback brought it back. The next build dropped it again with no force. The
same attempt found that a later rollback cleared `rolled_back` too soon, that a cluster which release 0.2.0 had restored was never
asked about direct writes, that a `log_id` with no position passed for a cut, and that a backup taken during a rollout had a
source past records which its table lacked.

**Cause:** Each was kept as a flag, with no version to say which tables it was true of.

**Fix:** Each waiver names its version, and a rollback to an earlier table ends it. Records that a source was started past stay
set aside until a build by offsets brings them, also after a restore. Every seeded log is taken to have had direct writes unless
its seed says otherwise. Position 0 counts as a cut only while there is one.

**Test:** `AdmissionTest.aRollbackTakesBack…`, `buildsByPositionAndTheirRollbacks…` and `aClusterThatTheFormerReleaseRestored…`.
The last two cases have scripts only.

**Cost:** A source that release 0.2.0 placed had no floor until [a later fix](upgrade-left-replays-and-starts-unchecked.md).
