# The documented nightly job failed once the retention had passed

**Found by:** An independent test of the manual.

**How it showed:** From about the third night, `log --after 0` exited with 1. The example had no `set -e`, so it went on with an
old file.

**Cause:** The example read the whole log, and its test ran on a new cluster.

**Fix:** The job reads only the export, and stops at a failure.

**Test:** `PipelinesPageTest`, now on a cluster that has dropped its log. The script holds.

**Cost:** None.
