# In a busy cluster, a named writer's erased tags came back after a restore

**Found by** an independent test of [the fix for resent records](resent-records-revived-erased-rows.md).

**How it showed.** A named writer set `secret`, another client erased the key, and the writer set `fresh`, while eight clients wrote other keys. After `restore --erasures` and the resend, 10 of 30 rows had `secret` again.

**Cause.** The log does not say whose a write is. The list took the first write after the erasure to have the writer's stated number, less the writes that followed in its batch. Other clients' writes lowered that, so older writes counted as newer.

**Fix.** Nothing is estimated. A batch states the fingerprint of each named writer's last write. If exactly one write in it has that fingerprint, its number is known. Otherwise every writer that the batch states is in doubt for that key up to its stated number, and gets 409 `key_erased` there after a restore.

**Tried and dropped**, on paper. Refusing up to the stated number always would stop writers in every restore. Stating more in the batch would leave what release 0.2.0 logged undated, with no way to tell.

**Test.** `ErasedRestoreTest.aNamedWritersChangesAreDatedExactly…` and `aNamedWriterIsRefusedWhere…`. Both failed before. The case that first showed the bug now holds, as does its control.

**Cost.** A fold hashes the writes of each batch that changes an erased key and states a named writer. Not measured. A writer is refused, where it was mostly dated rightly, if a `Writer`, `write` or its own pipelined write changed the key in a batch that states it.
