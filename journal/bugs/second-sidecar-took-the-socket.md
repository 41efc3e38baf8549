# A second sidecar took a live Unix socket, which was then deleted

**Found by:** Independent tests of the ports and of faults that others have reported.

**How it showed:** After an overlapping deploy no client could connect, while `/readyz` was 200.

**Cause:** Any socket at the path was taken for a dead one. Netty removes the path on binding and on closing.

**Fix:** `SocketPath` refuses a socket that answers, and holds a lock beside it, which covers two starts at once.

**Test:** `RedisServerTest.aUnixSocketIsTakenOnlyFromTheDead`. It failed without the fix. The scripts that showed the bug hold now.

**Cost:** The old sidecar must stop before the new one starts on its path. A file `PATH.lock` stays beside the socket.
