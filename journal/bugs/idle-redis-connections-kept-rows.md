# Idle Redis connections kept their last row

**Found by:** An independent test of limits under load.

**How it showed:** 249 pooled connections each read a row of 1 MB, and the subscriber ran out of heap.

**Cause:** Each connection's cursor and `Row` still pointed at a copy of the row, and at the closed view.

**Fix:** Both are dropped with the view.

**Test:** `RedisServerTest.idleConnectionsKeepNoRow`. It failed without the fix. The scripts that showed the bug hold now.

**Cost:** Two small objects for each command.
