# A recovery stopped the connectors of named tables

- **Found by** a trial with a bidder.
- **How it showed:** Each exited while its table was missing.
- **Cause:** Any refusal ended the connector.
- **Fix:** A running connector treats a missing table as an outage. A new one, or one with `--until-end`, still fails.
- **Test:** `KafkaRecoveryTest.aConnectorOfANamedTableOutlastsARecovery`.
- **Cost:** The connector of a dropped table waits until it is stopped.
