# A connector that was started in an outage exited

**Found by:** An independent test of the connector.

**How it showed:** With the origins or Kafka down, it exited after 10 s.

**Cause:** Finding the topic and the survey of its sources ran before the loop that retries.

**Fix:** `Outage` retries both. Untrusted certificates, a failed login and a missing topic still fail at once.

**Test:** `KafkaNightsTest.aConnectorThatIsStartedInAnOutageWaits`. It failed without the fix. The script that showed the bug holds now.

**Cost:** A wrong address is waited for too, with a warning that names it. That made `--until-end` wait for ever, so a one-off load now gives up
after `--timeout` (`KafkaGapsTest.aLoadThatFindsNoBrokerEnds`).

**Again:** A later independent test found that it still exited if its brokers' names did not resolve, as a stopped pod's do not. Kafka's clients fail on that
as they are made. `ClientSetup.open` now makes it an error that may pass, for the admin client and every consumer, and a malformed address still fails at once.
`KafkaSetupsTest.aConnectorWaitsForItsBrokersToHaveNames` fails without that, and the script holds. A misspelt name is now waited for, with a warning that names it.
