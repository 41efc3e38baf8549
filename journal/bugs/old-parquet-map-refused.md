# A map marked `MAP_KEY_VALUE` was refused

**Found by:** A reading of the Parquet specification.

**How it showed:** `--tags-column` said that it is not a map.

**Cause:** The library knows a map only by the mark `MAP`.

**Fix:** Such a group is read as a map. The library's reading of older lists was compared with the specification's rules for them, and
follows them.

**Test:** `OtherToolsFilesTest`, on `map-key-value.parquet`. It failed without the fix.

**Cost:** None.
