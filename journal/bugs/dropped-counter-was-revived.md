# A job that dropped expired tags revived a counter

- **Found by** an independent test of publishing.
- **How it showed:** It came back with a whole new `ttl`.
- **Cause:** An increment from after the cut was applied to a build without the counter.
- **Fix:** If the live table shows that the window has closed, the counter is as the live table has it.
- **Test:** `ExpiringBuildsTest.aDroppedCounterStartsAgainOnlyIfItsWindowIsStillOpen`.
- **Cost:** A job that resets a counter on purpose sends the same build. If the old window closes before the publish, the increments since the cut end with it. The model in `audit/tables` still expects them in a new window.
