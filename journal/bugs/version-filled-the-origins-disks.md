# A publish or rollback filled the origins' disks

**Found by:** An independent test of the operator's tools.

**How it showed:** Two origins declined an upload, the third took it, and the two copied its snapshot anyway. Every later write
got 507. A rollback with no room was built again and again, with 16 elections, and its command never ended.

**Cause:** The only test of room was on the origin that took an upload.

**Fix:** Origins tell each other what they have free above their reserve. A build, dry run or rollback is refused with `no_room`
as soon as its size, or its trend, passes what a majority has. Where writes have stopped already it need only fit on the disk. The
snapshots that origins cut by themselves are not covered.

**Test:** `PublicationTest.noVersionTakesAMajority…` and `PeersTest.theRoomThatCounts…`.

**Cost:** Gossip of format 3. A rollback can be refused until an operator makes room.
