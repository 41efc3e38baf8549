# After an upgrade, stamps passed the earlier release's replays and starts

**Found by:** The author of the checks on stamps.

**How it showed:** Release 0.2.0 placed a source at 999 and fed it to 1199. After the upgrade, the stamp 499 was taken. So was the first stamp past a record that 0.2.0 had replayed.

**Cause:** That release noted neither, and what was not noted counted as not having happened.

**Fix:** It now counts as unknown. A source that no stamp names gets its offset at the upgrade as its floor. A source that has set more records aside than it keeps
counts as replayed up to its last change, also when it comes from a backup or a cluster of 0.2.0. Nights that were stamped with offsets before go on as they were.

**Tried and dropped**, on paper: finding replays in the log. It may be trimmed, and 0.2.0 did not mark the replay of a source's latest record.

**Test:** `AdmissionTest.aSourceThatTheFormerReleasePlacedAndFed…` and `aBuildThatMayPassAReplay…` failed without the fix. `theNightsOfTheFormerRelease…` covers the other side.

**Cost:** A source's first stamp ever needs `--force=gap` if its job read before the upgrade. A dismissal looks like a replay, and costs `--force=replayed` until a build has passed the upgrade.
A replay in place of a `truncated` range is not counted.
