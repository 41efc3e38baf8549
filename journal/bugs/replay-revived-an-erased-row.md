# A replay brought an erased row back

**Found by** reading the code of replays.

**How it showed.** A record was set aside, its key was erased, and `set-aside replay` then saved it.

**Cause.** A replay is logged when it is made, so it came after the erasure. The record's copy is dropped only within an hour, and `--value` needs none.

**Fix.** The origin looks the replay's keys up in the list of erasures, and refuses with `key_erased` unless the list shows the record to be newer.

**Test.** `ErasedRestoreTest.onlyARecordFromBefore…`, which fails without the fix.

**Cost.** A replay reads the list once for each new erasure. A newer record that the list cannot tell from an older one must go through its feed again.
