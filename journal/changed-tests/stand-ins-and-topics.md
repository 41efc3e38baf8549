# Two fixtures that were mended

No workload, limit or assertion changed.

| Fixture | Fault | Now |
|---|---|---|
| `WithKafka.producer` | It sent to a new topic before the broker led it. On a busy machine the first batch got `NOT_LEADER_OR_FOLLOWER`, and its retries `OUT_OF_ORDER_SEQUENCE_NUMBER` for two minutes | It waits until every partition answers |
| `WriteResumeTest.MuteOnceSaved` | It lacked the route that lists earlier followers | It passes that call on to the real origin |

A second reading found both as strict. The wait ends before any record is sent, and the new route only reads.
