# Tombstones piled up under overlapping views

**Found by:** An independent attempt to break [the charging of indexes](indexes-passed-the-cap.md), which caused it.

**How it showed:** Keys came and went in a table of 3 MB while views of 3 s overlapped. It grew to its cap of 64 MB, and went 12 s stale.

**Cause:** An index that grew no longer dropped its tombstones. That left the upkeep, which waited until no view could see the shard's *latest* tombstone, and one always could.

**Fix:** The upkeep waits only for those that had piled up when it first looked. Each rebuild still drops an eighth of the slots.

**Test:** `MemoryTest.keysThatComeAndGo…`, which filled its cap without the fix.

**Cost:** None known.
