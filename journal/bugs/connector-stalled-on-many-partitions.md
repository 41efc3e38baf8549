# The connector saved nothing of a topic with many partitions

**Found by:** An independent test of the connector.

**How it showed:** With 200 partitions and a round trip of 20 ms to a healthy broker, none of 200 records was saved, at a first start or a restart.

**Cause:** Each partition asked Kafka's admin client for the topic's description, and at a first start for the group's offsets. That client sends a broker one
request at a time. The queue passed the limit of 10 s, the loop's own question failed in it, and every partition was located again.

**Fix:** `SharedQuestion`: one such question is under way at a time, and all who ask meanwhile share the next. So each answer is still newer than its call,
which the check of the topic's id needs.

**Test:** `TopicTest`, which fails without the fix. The script now saves all within 10 s, and 1,000 partitions at 80 ms within 25 s.

**Cost:** A caller may wait for two answers instead of one, so an outage can take 20 s to be logged.
