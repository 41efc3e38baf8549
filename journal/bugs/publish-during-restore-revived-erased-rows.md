# A publish during a restore brought erased rows back

**Found by:** An independent test of backups.

**How it showed:** The nightly job ran while a restore was interrupted. Its build, with a long-erased key, became the first table,
and every later version copied that row from it.

**Cause:** Only writes waited for the seed. A first table is trusted for keys that were erased in a former log. A publish before
the seed also ended `--await-restore`.

**Fix:** The commit refuses every version but the seed's own while a restore is awaited or unfinished, and before a following
cluster has its first table. A seed is refused in its own entry once there is a version. Cuts are refused while a restore is
awaited.

**Test:** `AdmissionTest.nothingButItsOwnTable…`, `aLogWithATableTakesNoSeed` and `aStandbyBeginsWith…`. The script failed before
and holds now.

**Cost:** A nightly job that meets a restore fails, and must be run again.
