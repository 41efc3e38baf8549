# A CSV row whose last cell held a carriage return was lost

**Found by** an independent test of table files, with files that Polars, DuckDB and pyarrow wrote.

**How it showed.** Lines ended in LF, and a quoted cell of the last column held a CR with no LF after it. As a file's last row, it was missing from a table that `publish` accepted. Elsewhere a tag was lost, or the file was refused.

**Cause.** FastCSV 4.1.0 remembers a CR past the closing quote, and so skips the line's LF as half of a CRLF.

**Fix.** FastCSV 4.3.0, whose source clears that state at the quote.

**Test.** `TableReaderTest.everyShortCellOfMarks…` tries every cell of up to four marks with four kinds of line end, and `.aLastRowThatEnds…` has the lost row. Both failed before. The script holds.

**Cost.** None.
