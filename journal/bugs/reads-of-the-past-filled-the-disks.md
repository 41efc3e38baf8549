# Reads of the past filled the disks, and the past was then dropped

- **Found by** an independent test under stress.
- **How it showed:** Two `export --at-time` took two origins' disks to 0 bytes. Both failed, and the day's past was gone for good.
- **Cause:** A read sorts the log since its snapshot on disk, and only builds had a budget. `PastKeeper` took that moment's free space for a lack of room.
- **Fix:** A reader's `Job` claims each write from `ScratchRoom`, and gets `no_room` before the reserve. Origins report what readers hold, and the past gives way only to what would be lacking without them. See [what a read may take](../bounds-of-reads.md).
- **Test:** `ScratchRoomTest`, `PastReadersTest.anExportThatWouldSpill…`, and the script `reads-of-the-past-fill-the-disks-and-destroy-it`.
- **Cost:** An export that would have fitted only by using the reserve is refused. An origin's report has one more optional field.
