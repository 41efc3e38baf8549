# A wrong stamp doubled counters whose deadlines the job worked out

**Found by:** The project's own records, and then on real processes an independent test of builds.

**How it showed:** A warehouse job counted 1,000 increments and stamped 500. Its deadlines were a second off the log's. The table then had 1,500.

**Cause:** The audit took a counter to stand in the live window only if it had exactly the live deadline.

**Fix:** Any deadline that has yet to pass counts as that window.

**Test:** `ExpiringAuditTest.anEarlyStampIsRefusedThough…`. Half of the seeds of `noRightBuildIsRefused` now have a job that dates each impression up to ten minutes early.
