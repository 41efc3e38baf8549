# A subscriber whose disk hung took one more version, and then none

**Found by** an independent test of disk faults.

**How it showed.** On a frozen file system it took version 2 from memory. After a rollback it said "loading the delta to version 3", and served the undone build as `live` until the thaw.

**Cause.** Calls to the disk were given up on, but their threads stayed in them. The log, the catalog, `served` and a sync held the stream's four workers, and chunks are unpacked on those too.

**Fix.** Work that touches no disk has threads of its own (`Env.computers`): unpacking chunks and sealed log, learning codebooks, and giving memory back.

**Test.** `HungWorkersTest` failed before the fix. The independent script broke before it and holds with it, as does its control. A second one, in which such a subscriber did not adopt a restored log, holds too.

**Cost.** One more pool for each loop, whose threads start only when they are needed.
