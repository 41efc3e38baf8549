# A connector that was started in an outage exited

**Found by:** An independent test of the connector.

**How it showed:** With the origins or Kafka down, it exited after 10 s.

**Cause:** Finding the topic and the survey of its sources ran before the loop that retries.

**Fix:** `Outage` retries both. Untrusted certificates, a failed login and a missing topic still fail at once.

**Test:** `KafkaNightsTest.aConnectorThatIsStartedInAnOutageWaits`. It failed without the fix. The script that showed the bug holds now.

**Cost:** A wrong address is waited for too, with a warning that names it. That made `--until-end` wait for ever, so a one-off load now gives up
after `--timeout` (`KafkaGapsTest.aLoadThatFindsNoBrokerEnds`).
