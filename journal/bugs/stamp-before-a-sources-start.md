# A stamp from before a source's start left a gap

**Found by:** An independent test of the nightly build.

**How it showed:** A source was started at 999 and fed to 1199. A build with the true stamp 499 was published, with 700 of 1,200
records.

**Cause:** Offsets that the log never read looked like offsets that held no change.

**Fix:** Each source has a floor: where a publish or an operator placed it, or the end of its expired records. The commit refuses
a stamp below it unless forced. A heartbeat sets none. Release 0.2.0 noted no floors, so the first entry after an upgrade gives each source one: its lowest
remembered stamp, or its offset if it has had no change.

**Test:** `AdmissionTest.aStampFromBeforeRecords…` and `aSourceThatAnOperatorPlaced…`, and `SeamStoriesTest`, which failed without
the fix. The script holds. `aSourceThatTheFormerReleasePlacedHasAFloor` failed before the upgrade gave floors.

**Tried and dropped**, on paper: noting floors while 0.2.0's entries are applied again. Members whose snapshots lie at different
entries would then disagree.

**Cost:** The floor is in the ledger's snapshot and in cursors of format 2. [A source that no stamp names](upgrade-left-replays-and-starts-unchecked.md) was mended later.
