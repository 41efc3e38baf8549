# After a deposed leader, the connector no longer found brokers that moved

**Found by** an independent test of the connector, by reading.

**How it showed.** In a test with real brokers, a leader was deposed, and later the topic moved to a broker that only the given bootstrap address led to. The connector saved nothing more.

**Cause.** The consumer that replaces one which clings to a deposed leader starts from the present leaders. Their addresses replaced the user's for good, and a consumer that loses all its brokers asks only where it started.

**Fix.** `Bootstrap` keeps the user's addresses. Once none of the stand-ins is a leader's address, which the admin client finds out through the user's, a new consumer starts from those again.

**Tried and dropped.** Giving the consumer both lists was weighed: it picks one address at random, which may be the deposed leader's.

**Test.** `DeposedBrokerNightsTest.brokersThatMoveAfterwards…`.

**Cost.** At most one more rebalance after each deposed leader.
