# An origin with a full disk never freed its old log after a restart

- **Found by** an independent test of failing disks.
- **How it showed:** It kept 127 MB of log that its peers had dropped, and stayed unready.
- **Cause:** It dropped log only once it had caught up, for which it had no room.
- **Fix:** Before it copies log from its peers, it drops what the cluster no longer retains.
- **Test:** `CatchUpRoomTest`.
- **Not changed:** Old snapshots and the folders of dropped tables still go only once it has caught up.
