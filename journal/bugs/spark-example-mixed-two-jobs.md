# Two failed Spark jobs put a table live that was half of each

**Found by:** An independent test with other people's tools.

**How it showed:** One part's command was killed. Spark failed the job and killed the other worker, but that worker's `publish` lived on. The next job's part joined it, and they committed 1,006 old rows and 994 new ones.

**Cause:** The example did not tie the command to its task, and any commands with one `--id` were of one build.

**Fix:** The kernel kills the command with its worker. That alone leaves the seconds that Spark takes to kill a worker, so the tasks also agree on a random `--attempt`, and parts with another are refused.

**Test:** `PartsAgreeTest.aPartWithAnotherOptionIsRefused`, and `failed-spark-jobs-publish-a-mixed-build.py` on real Spark.
