# A job that read `log` undid a revert

**Found by** a trial of the manual as an ad platform's first hour.

**How it showed.** A job kept its own rows, and read the log between two cuts. It got a reverted writer's changes, and the next night brought them back.

**Cause.** A revert is a version, and `log` lists only changes.

**Fix.** `log` leaves out what is void in its closing stamp's version, or else the live one. It refuses an `--after-stamp` whose version had other void changes. A standby still gets all. See [the design](../void-changes.md).

**Test.** `LogAfterRevertTest`.

**Cost.** Such a job may have to start again from `export`. A typed `--after` says nothing of the job's rows, and is not judged.
