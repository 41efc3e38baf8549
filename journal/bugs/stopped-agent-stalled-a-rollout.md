# A stopped agent stalled a rollout after the origins restarted

- **Found by** an independent test of agents.
- **How it showed:** The build stayed `rolling`.
- **Cause:** Only the memory of the origin that heard the agent stop told it from a silent one.
- **Fix:** The roster benches it, as it does a relay, until it reports again.
- **Test:** `FleetStatusTest.noRolloutWaitsForAStoppedAgentAfterTheOriginsRestart`.
