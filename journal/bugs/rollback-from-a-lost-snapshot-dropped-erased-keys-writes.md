# A rollback from a lost snapshot dropped old writes to erased keys

**Found by** an independent test of the core.

**How it showed.** A key was erased and written again. After the log's retention, the live snapshot rotted on a lone origin, which restarted. The rollback lost the key's changes that the log no longer held, though the restored snapshot had them.

**Cause.** A lost version is no base. `ErasedRows` took a build with no base for a first table, and rebuilt every erased key from the log alone.

**Fix.** A version's snapshot already reflects the erasures up to its position. Only keys that were erased after it are rebuilt from the log, which a rollback holds from that position on.

**Test.** `LostSnapshotTest.aRollbackFromALostVersionKeeps…`, which also checks that a row erased after the snapshot stays away.

**Cost.** None.
