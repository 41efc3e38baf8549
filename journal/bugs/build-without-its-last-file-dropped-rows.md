# A build without its last file dropped those rows

**Found by:** The project's own records, and then on real processes an independent test of builds.

**How it showed:** A table had grown from four files to five, and the fifth was lost. The build was published, and 1,000 of 5,000 rows were gone.

**Cause:** `Likeness.checkParts` only compared the number of files with the last build's.

**Fix:** A whole build of several files with no row count is refused if it removes 20 rows, and half as many as its average file holds. The names need not be numbered, since a file with a UUID is lost as easily. A lost file with fewer of the table's rows than that still passes, unless the job counts.

**Test:** `LostPartTest.fewerRowsInAsManyPartsNeedACount…`.

**Cost:** A right job that removes so many rows is refused until it gives its count.
