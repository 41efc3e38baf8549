# Work on several origins or tables overran the disk's reserve

- **Found by** a review of the fix for builds of two tables.
- **How it showed:** By reading: builds on two origins, or two fresh snapshots, were promised the same room. In the simulator, a full origin kept a snapshot that the cluster had dropped, and never caught up.
- **Cause:** Claims were known to one origin, a fresh snapshot read the free room once, and no chunks were deleted before an origin had caught up.
- **Fix:** Origins tell each other their claims, ten times a second. A fresh snapshot looks at the disk after each chunk. A full origin deletes dropped tables, and what its state no longer names and is older than the live snapshot. Both are safe in a replay too.
- **Failed attempts:** Waiting for the origin's own tick, which a full journal cannot take. Comparing successive states, of which it may see only the leader's snapshot.
- **Test:** `RoomClaimsTest`, `CutRoomTest`, `LostTableStoriesTest`.
- **Cost:** What a build on another origin has written can count twice until 3 s after its end, so on a tight disk both builds may be refused.
