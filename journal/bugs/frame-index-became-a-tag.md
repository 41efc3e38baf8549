# fastparquet's index became a tag

**Found by:** An independent test of the nightly build.

**How it showed:** Every row of a filtered frame got a tag `index`.

**Cause:** The index was known only by pyarrow's and Dask's names for it.

**Fix:** A column `index` or `level_N` is left out if fastparquet's note in the footer lists it as the index.

**Test:** `OtherToolsFilesTest`, on `fastparquet-index.parquet`. It failed without the fix. The script that showed the bug holds now.
`column-called-index.parquet` is the other side.

**Cost:** None.
