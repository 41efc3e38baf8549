# An adopted subscriber returned to the lost history

**Found by.** An independent test of the fix for [a restart beside new origins](restart-beside-new-origins-went-back.md), which caused it.

**How it showed.** Origins came back from old copies, and a subscriber was adopted. With no write since, it was killed and restarted with no source. It served the changes that `adopt` had given up.

**Cause.** The former log's files were deleted only at the next write. They have the same log id, and continue the snapshot that both histories share.
Reading showed two more leftovers: the file `served` kept the lost history's version and steps, and a checkpoint of that history could be finished after the switch.

**Fix.** Before the switch the former log and checkpoint are deleted, and `served` starts afresh. A checkpoint that was begun before an adoption is not kept.

**Test.** `RestartStoriesTest.adoptedToAnIdleLogItNeverReturnsToTheLostHistory`, which fails without the fix. The script holds, as does its control. No test covers the checkpoint that is under way.

**Cost.** A crash in the moment between the deletion and the switch leaves neither the former log nor, perhaps, a table to serve without a source. A disk that takes no write at the switch still keeps the lost history.
