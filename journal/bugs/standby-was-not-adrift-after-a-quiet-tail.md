# After a takeover, a connector saved records twice if Kafka's lost tail had held no change

**Found by** an independent test of recent fixes.

**How it showed.** Kafka lost a tail of ignored tombstones. The follower copied the records that took those offsets, and the primary was lost before the copy was level.
The standby's connector went back and saved them again: 6 increments counted 11.

**Cause.** Within a backlog, the mark `copied:adrift` comes with how far the source has come. That was below the standby's offset, so both were dropped, and the old epoch's mark stayed.

**Fix.** The mark is taken even so (`Copies.advance`). The twin: if a connector at the standby has marked the source, the mark is not the copy's to change, and that connector
would read the records after its own rewind. That copy is now refused, as other rewinds are while both clusters read.

**Test.** `RewindBacklogTest`: `aSourceIsAdriftWhileNewRecordsLieBelowALostTailThatHeldNoChange` and `thoseRecordsAreNotCopiedIfAConnectorHereWillReadThemAfterItsOwnRewind`. Both fail without the fix.

**Cost.** After such a takeover an operator must place the partition, as after one where the tail held changes.
