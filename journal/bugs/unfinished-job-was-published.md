# The folder of a job that died in its commit was published

- **Found by** an independent test of the assumptions.
- **How it showed:** Nine of ten partitions were published, and a tenth of the rows left the table.
- **Cause:** Only `_temporary` counted as a sign of an unfinished job.
- **Fix:** The marks of Hadoop's magic committer, Spark's staging and Databricks count too.
- **Test:** `TableReaderTest`'s refused folders.
