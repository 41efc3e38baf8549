# A removed origin woke after its name was reused, and stopped the cluster

- **Found by** an independent test of changes of members.
- **How it showed:** At round trips of 40 ms, five healthy voters saved nothing. The old process never exited.
- **Cause:** Its pulses and its heir's counted as restarts of one member, so each began a new round, and no acknowledgement counted. Nobody spoke to its address any more.
- **Fix:** Each end of a link names its process. A member listens only to the process that answers at a peer's address, and tells any other of the present members, which makes it exit.
- **Later:** A second test found that, while the heir was down, peers fell back on their `--peers` and seated the old process for good. They now go back to the logged address when a namesake calls. Refusing the fallback was tried, and stopped members that had really moved. In a partition, both processes then voted, and both sides acknowledged writes. [One rule](former-origin-voted-for-its-heir.md) now keeps it out.
- **Test:** `RaftDriverTest`.
- **Cost:** After a power loss, a peer that is back within 2 s is heard only once the dead link has timed out. A namesake of 0.4.0 is ignored by newer members, but not told.
