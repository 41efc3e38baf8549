# Damage to a stored table was found only when nothing could mend it (partly open)

**Found by** reading, while [the fix for damaged tables](table-damaged-on-every-origin.md) was tested.

**How it showed.** A bit flipped in the live snapshot of a real lone origin. It restarted two minutes later, and stayed unready.

**Cause.** Nothing read the stored chunks while the table was in memory.

**Fix.** Each origin reads back the snapshots in service and the list of erased keys (`ChunkScrubber`). What it finds is mended from a peer, or cut again from memory.
The first attempt used one download for a snapshot. That ends at the first damaged chunk, so a pass mended only one. Each chunk now has its own.

**Test.** `LostTableStoriesTest.damageToTheLiveSnapshotIsMended…`, which was an expected failure, and `.damageOnOneOriginAfterAnother…`. The script on real processes failed before the fix, and holds with it.

**Cost.** Up to 4 MiB/s of reads on each origin. They go through the page cache, which can hide damage on the device.

**Still open,** each with an expected failure:

- Damage that comes after the last pass, or while all origins are stopped. No origin then has the table, so only a restore helps.
- Damage to the manifest's file. The guess that a second pass would open it anew was wrong. Probably the bulk plane still holds it in memory; writing it again from there is left to try.
- A list of erased keys that is damaged on every origin (`LostSnapshotTest`). One bad copy is now mended early, but nothing can compute the list again: its secret lies only in it, and the erased keys leave the log by promise.
  A list made from the log that is left would let builds bring erased rows back, so they are refused. A copy in memory would help until a restart, and has not been tried.
