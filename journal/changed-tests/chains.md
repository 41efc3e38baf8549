# Tests that changed when versions became chains

| Old test | New test | Why it is as strict |
|---|---|---|
| `ErasedRowsTest` took the list of erased keys as of the publish's end | It takes it as of the position that the publish reports, and applies the log from there | A delta is built at its base's scan, so changes now come after that. Every row is still compared. The same seeds also run on chains |
| `SeamPropertyTest` compared the snapshot's digest and the reported rows with the model at the head | It compares the table and an export with the model at the head, and the last link's digest and the reported rows with an export at their own position | The same reason. It now checks the export of each version too |
| `LostSnapshotTest.aRollbackIsRefused` restored the live version | It restores a retired one | A rollback to a table in memory no longer reads the disk, and its snapshot is cut again from memory. Only a retired one can be lost |
| `PublicationTest.noVersionTakes…` saw a rollback refused for room | It sees the rollback share its target's snapshot. A build shows the case where writes have stopped | A rollback no longer stores a table |
| `TableChoresTest` drove the hand-over through the snapshot's chore | Through the rollback's | The same code. The origins now take turns at a snapshot, which `DiskRoomStoriesTest` covers unchanged |

## A second reading

`SeamPropertyTest` was weaker. It compared the stated digest and the reported rows with the product's own export, so a fault in a row that was overwritten before the commit would pass.
Both are compared with the model again, which now gives a version at any position since its build. The old seeds draw the same changes as before.

The other four are as strict:

- `ErasedRowsTest` still compares the whole table with a model. It takes only the build's position from the product.
- `LostSnapshotTest` has the same damage and the same refusal. `LostTableStoriesTest.aLostLiveSnapshotIsCutAgainFromMemory` covers the live version.
- `PublicationTest` still sees a build refused above the reserve, and accepted below it.
- `TableChoresTest` has the same assertions. The snapshot's chore is gone.
