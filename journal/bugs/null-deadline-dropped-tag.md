# A Parquet tag that never expires was dropped

- **Found by** an independent test of the manual.
- **How it showed:** With `--values-are-deadlines`, a map entry with a null value was missing from the version.
- **Cause:** `ParquetGroup` left out null values before they became deadlines.
- **Fix:** Under that flag a named entry of a map or list stays, with no deadline. A null column or struct field still means no tag, as every row has every column.
- **Test:** `DeadlineColumnsTest.eachFormGivesItsDeadlines`, which had expected the loss.
