# A Parquet struct lost tags whose value is empty

**Found by:** An independent test that followed the manual.

**How it showed:** An export that went through DuckDB came back without `opted_out=""`.

**Cause:** A struct's fields were read as top-level columns, where an empty cell is no tag.

**Fix:** Under `--tags-column` only a null is no tag.

**Test:** `OtherToolsFilesTest`, on `duckdb-struct.parquet`. It failed without the fix. The script that showed the bug holds now.

**Cost:** None.
