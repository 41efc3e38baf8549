# A backup of 0.2.0 lost its set-aside copies

**Found by** an independent test of upgrades and restores.

**How it showed.** If any key had ever been erased, no set-aside record could be replayed after the restore.

**Cause.** Release 0.2.0 may not yet have dropped the copies that name an erased key, and its list has only hashes, so `restore` dropped them all.

**Fix.** `HashedMentions` hashes each stretch of a record that could be a key, and looks it up in the list.

**Tried and dropped.** Nothing.

**Test.** `ErasedRestoreTest.aBackupOfRelease020LosesOnlyTheCopiesThatNameAnErasedKey`, and `MentionsTest` for each spelling. The finder's script broke before and holds now.

**Cost.** The work is quadratic in a record's length, so it ends after 20 million hashes. Records after that still lose their copies.
