# A job that had read reverted changes lost its values silently

**Found by** an independent test of the past.

**How it showed.** A job took its cut after the bad changes and before their revert. Its new scores were dropped and a new user stayed deleted, with exit code 0.

**Cause.** The revert's rows were kept over the job's, and only a job that lacked the changes was told.

**Fix.** Such a build gets `input_reverted`, unless `--force=reverted` says that its rows owe nothing to those changes. A job by offsets is asked once about reverted records. See [the design](../void-changes.md).

**Test.** `BuildAfterRevertTest.aJobThatReadThemIsRefused…` and `aWarehouseJobIsAskedOnceAboutRevertedRecords`.

**Cost.** One rerun, or one flag.
