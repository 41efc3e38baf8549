# A tracing interceptor made the connector drop most records

**Found by:** An independent test of what the code assumes of its libraries.

**How it showed:** With OpenTelemetry's consumer interceptor, 4 of 246 increments were saved, and the source stood at the topic's end.

**Cause:** The connector saved a partition only if the poll's `nextOffsets` named it. An interceptor that rebuilds the batch in the way of
Kafka 3 loses those, and the next heartbeat moved the source past the unsaved records.

**Fix:** `Unintercepted` is the first interceptor, and keeps the poll as Kafka gave it. The records are taken as the others leave them, with
the original next offsets. If one is missing, the connector exits before saving that poll.

**Tried and dropped:** The first fix took the interceptors' records whole. An independent test of it showed that a rebuilt record has no
epoch, which after a broker's restart passed for a truncation and saved records again. Only keys and values are taken now.
Only weighed: refusing `interceptor.classes` stops monitoring that worked, and `consumer.position` has no epoch and
does not notice a filter.

**Test:** `KafkaGapsTest.anInterceptorThat…`, two cases. It failed without the fix. The script that showed the bug holds now.

**Cost:** An interceptor that filters records on purpose now stops the connector.
