# A held rollout stopped the log's trimming

- **Found by** an independent test of publishing.
- **How it showed:** With a retention of 10 s, the log was whole after two minutes.
- **Cause:** A host that only waited for its turn reported that it was loading, for which the origins keep six more hours of log.
- **Fix:** It reports that only while it downloads, stages or switches.
- **Test:** `StandingRolloutStoriesTest.aHostThatOnlyWaitsForItsTurnKeepsNoLog`.
