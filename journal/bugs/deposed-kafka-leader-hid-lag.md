# A deposed Kafka leader made stale reads say that they were fresh

**Found by:** Independent tests of the connector and of its assumptions.

**How it showed:** A partition's leader lost its link to the controller. Reads lacked records that were minutes old, and said 100 ms.

**Cause:** The admin client asks the leader that it has cached, with no epoch, and the deposed broker answered with its old end. The
consumer fetched from it too, without an error.

**Fix:** `Leaders` asks every broker of the topic. A leader counts once its in-sync replicas have all answered and none has named a later
epoch, since its successor is one of them. Every question names that epoch. A consumer that keeps naming another leader is replaced by one
that starts from the present leaders.

**Tried and dropped:** The first fix asked for that confirmation before reading too, and an independent test of it showed that one
follower out of reach then stopped every partition. Now only ends, rewinds and placings need it.
A timer on the consumer's disagreement would also have replaced it whenever a partition had no broker. It counts
fresh findings of the leader instead. The first test closed the broker's metadata loader, and then hung in the broker's shutdown.

**Test:** `DeposedBrokerNightsTest`. It failed without the fix. The script that showed the bug holds now.

**Cost:** One more request to each of the topic's brokers for each proof. Staleness also grows while an in-sync follower is silent, until
Kafka drops it from the set. After an unclean election of a broker that the connector cannot reach, the old leader is believed until another
broker names the new epoch.
