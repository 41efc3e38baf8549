# Damage to a stored table was found only when nothing could mend it (partly open)

**Found by** reading, while [the fix for damaged tables](table-damaged-on-every-origin.md) was tested.

**How it showed.** A bit flipped in the live snapshot of a real lone origin. It restarted two minutes later, and stayed unready.

**Cause.** Nothing read the stored chunks while the table was in memory.

**Fix.** Each origin reads back the snapshots in service and the list of erased keys (`ChunkScrubber`). What it finds is mended from a peer, or cut again from memory.
The first attempt used one download for a snapshot. That ends at the first damaged chunk, so a pass mended only one. Each chunk now has its own.

**Test.** `LostTableStoriesTest.damageToTheLiveSnapshotIsMended…`, which was an expected failure, and `.damageOnOneOriginAfterAnother…`. The script on real processes failed before the fix, and holds with it.

**Cost.** Up to 4 MiB/s of reads on each origin. They go through the page cache, which can hide damage on the device.

**The manifest's file** at first went unseen, for two reasons. The guess that the bulk plane held it in memory was only half right, and writing it again from there did not make the test pass.

- The pass did find the damage, but only the manifest's swarm remembered that, and the sweep could end it before `ChunkKeeper` looked. On an origin it now lingers like any other.
- A manifest that was used at least once a minute stayed in memory, and its file was never read. Each pass now reads it, and writes it again if need be.

`.damageToTheLiveManifest…` shows the first, and `.damageToAManifestThatStaysInUse…` the second. A real lone origin that served an export every 20 s stayed unready after a restart, and now serves.

**Still open,** each with an expected failure:

- Damage that comes after the last pass, or while all origins are stopped. No origin then has the table, so only a restore helps.
- A list of erased keys that is damaged on every origin (`LostSnapshotTest`). One bad copy is now mended early, but nothing can compute the list again: its secret lies only in it, and the erased keys leave the log by promise.
  A list made from the log that is left would let builds bring erased rows back, so they are refused. A copy in memory would help until a restart, and has not been tried.
