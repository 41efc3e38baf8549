# A lagging origin kept a dropped table served

- **Found by** an independent test of split regions.
- **How it showed:** One region was cut from the leader's only. Its hosts served a dropped table 90 s after another had taken its name.
- **Cause:** Their own origin still offered the old log, and that ended their questions about a drop.
- **Fix:** A host whose table is not live goes on asking, and asks each origin in turn.
- **Test:** `DropWatchTest.anOriginThatLagsAndStillOffersTheTableDoesNotHideItsDrop`.
- **Cost:** One small request every 5 s for each named table that is not live.
