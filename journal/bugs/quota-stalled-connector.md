# Under a Kafka quota a first start never ended

**Found by:** A test that was written for a lead of an independent test, which saw throttles come near the connector's limits.

**How it showed:** With 2.4 MB in 24 partitions and a quota of 100 KB/s, nothing was saved in three minutes. The search before a first start began again every 20 s.

**Cause:** The broker told the consumer to wait almost 10 s after each fetch, and the search takes 10 s without a record for a silent partition. `Brokers` counted
such waits against its limit too: with a quota window of 31 s its questions timed out, and partitions were read again.

**Fix:** Neither counts the time for which a broker has said that it will be silent.

**Test:** `KafkaNightsTest.aThrottledConnectorWorksOffTransactionsInManyPartitions`, which fails without the fix to the search, and `BrokersTest`, which fails without the other.

**Cost:** None. Gaps that transactions leave are still fetched a second time, so such a backlog needs about twice its bytes of quota.
