# A restore dropped a source's changes to a key after its erasure

**Found by** an independent attempt to break the fix for [records that revived erased rows](resent-records-revived-erased-rows.md), which caused it.

**How it showed.** A key was erased and unerased directly, and a source then set `consent=no`. After a restore with the newest list the record was sent again, acknowledged, and did nothing.

**Cause.** The list knew only where the sources stood when it was taken, so all their records for the key up to there were withheld.

**Fix.** Whenever new erasures are listed, the origin notes where the sources stand, and reads the log up to there for each source's first later change to each of those keys. A record is withheld only if it lies below both. An `unerase` from before the erasure is withheld too, as it lifted an erasure that came after it.

An erasure from before the list's own log, or from release 0.2.0, has no date. While it stands, the records for its key are withheld up to the list's first note of offsets, and set aside as `erasure_undated`, so that `check` shows them.

**Tried and dropped**, on paper. Every source's offset at every erasure takes kilobytes for each with a few hundred partitions. Sparing only lifted keys brings their erased rows back.

**Test.** `ErasedRestoreTest.whatSourcesSavedAfterAnErasureIsSavedAgain`, and `aRecordThatMayBeNewer…`, which fails without the fix.

**Cost.** A fold, or a backup before it, hashes the key of each sourced change since the first new erasure, and of up to 32 million before. Not measured. After an undated erasure a person must decide which records are newer. A single record at an offset that a truncation has reused is taken for a replay, and so may be withheld too.
