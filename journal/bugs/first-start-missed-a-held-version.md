# A connector's first start missed a version that was not live (open for older builds)

**Found by:** An independent test of the latest fixes.

**How it showed:** A held version had a topic's 10 records, whose producer's clock was 20 s ahead. The connector started without asking, and they counted 20 once the version was live.

**Cause:** It looked their keys up in the live table only.

**Fix:** While a newer build than the live one can still be served, held or rolled back, a topic with any change gets the question.

**Still open:** An older build that a rollback brings back. It needs rows that the live table lacks, and a clock that is ahead by more than the time between the builds.

**Tried and dropped**, on paper: asking whenever any other version can be served. That is nearly always, so a topic whose rows are all new would be refused too.

**Test:** `KafkaFirstStartTest.aFirstStartAsksWhileANewerBuildIsNotLive`, which covers both sides. The script broke before the fix and holds with it. `aFirstStartAsksIfAnOlderBuild…` is expected to fail.

**Cost:** A first start during a rollout, or after a rollback, needs `--start-at` if its topic has records.
