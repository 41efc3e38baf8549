# A slow watcher drained a host with room for two versions

**Found by** an independent test of hosts.

**How it showed.** With one slow `/v1/watch` or `/v1/dump`, the second rewrite drained a host that had room for 2.6 tables.

**Cause.** The early forecast of a try counted the rows that only the scan kept. It ended the try before the cap would have ended the scan.

**Fix.** While a scan is open, only the whole try decides.

**Test.** `RoomTest.aScanOfAnOldVersionDrainsNoHostThatHasRoomForTwo`, and `slow-watcher-drains-a-host-with-room-for-two.py`.

**Cost.** Beside a scan, a try that cannot fit runs up to the cap.
