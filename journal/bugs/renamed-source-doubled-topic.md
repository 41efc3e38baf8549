# Renaming a topic's sources back applied it twice

**Found by:** An independent test of the connector.

**How it showed:** 1,100 increments gave 2,100.

**Cause:** Other sources of the same partition were looked at only if the connector's own did not exist. A retired one went on from its old
offset.

**Fix:** A retired source that another has overtaken counts as having no place: the connector asks, and `--start-after` places it.

**Test:** `KafkaFirstStartTest.aRetiredSourceThatAnotherHasOvertaken…`. It failed without the fix. The script that showed the bug holds now.

**Cost:** None.
