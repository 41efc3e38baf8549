# A typed position or a second export undid later versions

- **Found by** a second reading of the known issues.
- **How it showed:** With no change between, a typed position undid an hourly build or a rollback. A cut that was exported again brought back a version that was rolled back. After `adopt`, a bare position brought back the lost history.
- **Cause:** Where several versions fit the stamp, the harmless one was assumed.
- **Fix:** The build must pass for every version that it can have read. A second export leaves its own mark. After an adoption a position needs its cut.
- **Test:** `LineageTest`, `UnreadRecordsTest.aCutThatWasExportedTwiceBringsBackNeitherVersionAfterItsRollback` and `OldCopiesTest.afterAnAdoptionABarePositionNeedsItsCut`. Old disks with no adoption look like a restart, so that case is still expected to fail.
- **Cost:** A table that takes builds of changed rows needs a cut or offsets for its whole builds, and no longer passes `--at 0`.
