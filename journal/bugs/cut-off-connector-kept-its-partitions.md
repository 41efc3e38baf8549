# A connector that was cut off kept its partitions from healthy ones

**Found by:** An independent test of the connector.

**How it showed:** One of two connectors lost the origins. Its partitions stood for 5 minutes, and all did once a third connector began a rebalance. One that lost a single broker kept that broker's partitions with no limit.

**Cause:** Kafka leaves a member its partitions while its heartbeats arrive. Without the origins the loop also never reached its next poll, for which a rebalance waits.

**Fix:** When a question to the origins has failed for its whole 10 s, the connector closes its consumer, and joins again once they answer. It also leaves when a partition has a leader that has missed seven
contacts in a row and the group has another member. It then joins again once every leader answers, or nobody reads the topic.

**Tried and dropped**, on paper: leaving whenever a broker is out of reach. A lone connector, or all of them, would stop the other brokers' partitions too.

**Test:** `KafkaCutOffNightsTest`.

**Cost:** An outage of all origins beyond about 20 s ends with a rebalance. A member gives up all its partitions or none, so if every connector lacks a broker, the last one stays, and the partitions that it cannot reach wait.

## Static members only seemed to leave

**Found by:** An independent test of that fix.

**How it showed:** Two connectors with `group.instance.id` lost the same broker. Both left, and the other broker's partitions stood until their sessions ran out.

**Cause:** By the source of Kafka's client 4.4, a static member stays in its group on `unsubscribe` and on a plain `close`: the classic protocol sends nothing, and the consumer protocol says that it will be back.
So it kept its partitions, the last connector took it for relief, and those that had left took the topic for served.

**Fix:** A connector that is cut off closes with `LEAVE_GROUP`. One that is stopped or renews its consumer keeps its place, which is what static membership is for.

**Test:** `KafkaCutOffNightsTest.staticMembers…`, under both protocols.

**Cost:** A static member that is stopped or killed counts as relief until its session runs out, so a connector that loses a broker meanwhile leaves, and waits for that or for the broker.
