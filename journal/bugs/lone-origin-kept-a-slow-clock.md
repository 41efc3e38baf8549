# A lone origin kept the slow clock that it started with

- **Found by** an independent test of the origins.
- **How it showed:** Tags outlived their deadlines after the clock was set, and a restart expired others early.
- **Cause:** It read its wall clock only at the start.
- **Fix:** Reports carry each node's wall clock. A lone origin follows its own forward once most of those agree with it.
- **Test:** `LeaderClockTest`.
- **Not done:** With no subscriber or relay newer than 0.4.0, it has no witness, and keeps its time.
