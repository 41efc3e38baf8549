# A feed lost its name once the set-aside lists were full

**Found by** an independent check of clients' records.

**How it showed.** With 64 MiB set aside over five tables, a write that carried an unusable record passed the block of its certificate, and its revert.

**Cause.** `SetAsideRoom` made a new write with a constructor that leaves the name out.

**Fix.** It changes only the claim. See [the decision](../a-write-keeps-its-name.md).

**Test.** `SetAsideRoomTest`.
