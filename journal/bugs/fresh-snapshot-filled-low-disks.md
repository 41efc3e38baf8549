# A fresh snapshot filled disks that were below their reserve

**Found by** reading [an earlier fix](fresh-snapshot-ignored-disk-room.md).

**How it showed.** In the simulator, two of three origins had 900 KiB free. The third cut a snapshot of 6 MB, and fetching it left no byte for a follower's journal.

**Cause.** Origins told each other only what they had above their reserve. At zero the leader could not tell how low they were, and went by its own disk. Above zero it took its own reserve for theirs.

**Fix.** Each origin works out its own room for a snapshot, and tells the others. A cut must fit a majority's.

**Tried and dropped.** Nothing.

**Test.** `aSnapshotIsNotSentToAMajorityThatIsBelowItsReserve` in `DiskRoomStoriesTest`.

**Cost.** One more number in the unreleased gossip format 3.
