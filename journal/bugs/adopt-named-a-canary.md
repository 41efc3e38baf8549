# `adopt --dry-run` named the canary of a held build

- **Found by** an independent test of backups.
- **How it showed:** In a fleet of slices with one whole host, it named that host for the backup, though most served the version before.
- **Cause:** Hosts of slices were not counted when it judged whether few serve the newest version.
- **Fix:** All fit hosts of a version count.
- **Test:** `AdoptionTest.theOnlyWholeHostIsNotNamedIfMostSlicesServeAnEarlierVersion`.
