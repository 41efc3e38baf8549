# A sidecar that stopped sent its watches no error line

- **Found by** an independent test of subscribers.
- **How it showed:** After SIGTERM the last line was `synced`.
- **Cause:** The port closed first.
- **Fix:** The watches end first, with an `error` line.
- **Test:** `WatchingTest.aSidecarThatStopsEndsItsWatchesWithAnErrorLine`.
- **Cost:** A client that has stopped reading holds up a stop for 2 s.
