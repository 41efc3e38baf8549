# Polars' 128-bit integers were published as raw bytes

**Found by:** An independent test of the clients and connectors.

**How it showed:** With one id of 2^63 or more, every key became 16 bytes, and no read found its row.

**Cause:** Polars stores them as plain binary of a fixed length, which it uses for nothing else.

**Fix:** Such a column from Polars is refused by name.

**Test:** `OtherToolsFilesTest`, on `polars-int128.parquet`. It failed without the fix. The script that showed the bug holds now.

**Cost:** The job must cast the column.
