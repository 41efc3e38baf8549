# A flag refused the files and columns that it did not fit

**Found by:** An independent test of a first hour's use.

**How it showed:** `--expires-column` refused the JSON Lines of deletions beside a Parquet build. `--name-field id` refused a second list of names and values. `--prefix` refused a part whose list was all null.

**Cause:** Each file had to fit every flag.

**Fix:** A flag applies where it fits. `TableColumns` refuses `--expires-column` or `--prefix` if it fits no file.
At first each part of a build judged that by its own files. An independent test of the fix found that a part without the list was then refused both with `--prefix` and without it. Now the leader refuses only what fits no part.

**Test:** `TableColumnsTest`, `PartsAgreeTest.aPrefixMustFitSomePart`.
