# A build whose cut had ended undid an hourly build

- **Found by** an independent test of three regions.
- **How it showed:** The job typed its position, or had cut while the hourly build was rolling out. Its publish passed, and an opt-out was gone.
- **Cause:** A typed position was not judged at all, and a version counted as read once it was committed.
- **Fix:** A typed position is judged by the versions' positions, and the record of which version was live there decides what was read. With no change between the two, positions cannot tell.
- **Test:** `LineageTest.aTypedPositionWhoseCutHasEndedUndoesNoHourlyBuild`, which failed without the fix. The cut during a rollout has only the finder's script.
