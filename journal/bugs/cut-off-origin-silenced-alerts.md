# An origin that was cut off silenced five alerts

**Found by** a reading of the rules during an independent test of `check`.

**How it showed.** In `promtool`, with one origin out of touch but still scraped, `TidemarkBuildStopped`, `TidemarkRolloutStuck`, `TidemarkOutdated`, `TidemarkSubscribersNotLive` and `TidemarkRelaysDown` never fired.

**Cause.** The rules took the least of all origins' figures.

**Fix.** They take it among those that are in touch. If none is, `TidemarkNoLeader` fires.

**Test.** `alerts-test.yaml`.

**Cost.** None.
