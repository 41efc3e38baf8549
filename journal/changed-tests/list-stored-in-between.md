# A list of erased keys that was stored in mid-story

**Old test:** `ErasedRestoreTest.aNamedWriterIsRefusedWhereTheLogDoesNotShowWhoChangedTheKey` erased a key, and changed it in a later write whose author the log does not show. After a restore, it wanted a named writer's earlier write to be refused.

**Why it was wrong:** It failed once on two cores, and then in 5 of 120 repeats. The leader stores its list of erased keys in the background. A trace of one failure showed that it had done so between the erasure and the change. That list proves the named write to be older than the erasure, so the restored cluster rightly passed over it, and the key stayed erased.

**New test:** The erasure and the change are one write, so no list can fall between them. Every assertion is the same.

A second reading found it as strict. The order of its writes changed, which is allowed because the old set-up raced with a right answer. No limit or assertion did.
