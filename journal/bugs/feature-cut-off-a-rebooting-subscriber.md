# A new feature cut off a subscriber that was rebooting

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** The feature was enabled 15 s after the subscriber's clean stop.
- **Cause:** Only the origins' memory knew of a node that had left, and an upgrade restarts them all.
- **Fix:** An origin notes departures as it replays its journal. If it started from a Raft snapshot, it listens for the whole ten minutes. Storing departures would not do, as 0.4.0 stored none.
- **Test:** `FeatureGateTest`.
- **Cost:** After most upgrades, a feature is enabled ten minutes after the leader started.
