# A flipped bit in a Raft entry forked another origin

**Found by:** An independent test of the core.

**How it showed:** One origin was down. A bit flipped in an entry that the leader kept for it. It came back, applied that entry, and served and exported the wrong row for good.

**Cause:** The wire and the journal each sealed whatever was in memory at the time.

**Fix:** An entry is summed when it is made or read, and checked each time that it is sent, written or applied. A member that finds a difference exits, and starts again from its journal.

**Tried and dropped:** Comparing the chains of the origins would only notice a fork afterwards. The ledger and its snapshot are still unguarded in memory.

**Test:** `RaftDriverTest.anEntryThatRotsInTheLeadersMemory…`.

**Cost:** A CRC32C of each entry for each use.
