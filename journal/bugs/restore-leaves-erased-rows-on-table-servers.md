# After a restore, running table servers kept erased rows for good

**Found by:** An independent test of table servers.

**How it showed:** All origins lost their disks, a placed table was restored, and a user was erased. All three servers kept the whole former table, and `check` said OK.

**Cause:** A server stopped a table whose log the origins had replaced, but deleted a folder only if its table was dropped.

**Fix:** It notes how far the folder had come, and tells every origin of it every few seconds. `check` names those servers. `adopt` has them delete it, and asks for `--give-up` if a folder has, or may have, more than the restored backup. Nothing is deleted unasked, as it may be the last copy.
The order is kept in the memory of the origin that took it. A server that was away is named when it returns, and needs another `adopt`, as a subscriber does.

**Test:** `PlacedTableTest.checkNamesTheFormerLogsFoldersUntilAdoptDeletesThem`.

**Cost:** A server that restarted before it learned of the restore does not know what its folder has, so `adopt` asks for `--give-up`. One that is down from before the restore is unknown to the new origins until it returns.
