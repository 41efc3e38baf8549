# The manual's merge was refused at 2,000 rows

**Found by:** An independent test of a first hour's use.

**How it showed:** The scoring job that removes `old-score` with a null got `content_ruined`, and was told that each line replaces its whole row.

**Cause:** The origin took a merge for any build of changed rows.

**Fix:** The request says that it is a merge, and with which `--replace`. A tag that vanishes is then ruin only under such a prefix, as nothing else goes unless a line names it.

**Test:** `PublishMergeTest.aNullIsNoRuinButAnEmptyReplacementIs`.

**Cost:** A broken job whose Parquet column is all null removes that tag unasked. The field is sent only under `release-5-1`.
