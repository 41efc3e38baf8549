# A standby's connector starved the primary

- **Found by** an independent test of the operator's tools.
- **How it showed:** The primary stopped receiving half of a topic's partitions.
- **Cause:** Both clusters' connectors joined the same default consumer group.
- **Fix:** A connector that starts on a standby adds the standby's log id to the default group. Any other name is used as given.
- **Test:** `KafkaIngestTest.aStandbysConnectorHasAGroupOfItsOwn`.
- **Cost:** Kafka's ACLs must allow that group. A connector that starts after the failover joins the usual one.
