# Polars' NaN became a tag

**Found by.** A lead from an independent test of table files.

**How it showed.** One frame of Polars 1.44 holds NaN when written as Parquet, and null as JSON. From Parquet the row got a tag with the text `NaN`.

**Cause.** A value that is not finite was printed as Java prints it.

**Fix.** NaN in Parquet is refused, with the column's name and both remedies. A CSV cell has no type, so `NaN` there stays the text that it is.

**Test.** `OtherToolsFilesTest.aNanIsTaken…`, on a file that Polars wrote.

**Cost.** A job that means the text must cast the column.
