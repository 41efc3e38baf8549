# A frozen bootstrap broker held up a new connector

- **Found by** an independent test of the connector.
- **How it showed:** It saved nothing for 30 s or more.
- **Cause:** Each of Kafka's clients asks one bootstrap broker at random, and waits for it.
- **Fix:** `Rollcall` asks them all before a client is made, and leaves out those that hang.
- **Test:** `KafkaRecoveryTest.aNewClientLeavesOutAFrozenBroker…`, and `DeposedBrokerNightsTest.aFrozenBootstrapBroker…`.
- **Cost:** One more connection to each bootstrap broker for each client, and a second's wait if one hangs. Until Kafka fences the frozen broker, the others still name it to clients.
