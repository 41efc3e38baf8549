# A standby missed the last offset of a retired source

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** After a failover, a finished backfill was accepted a second time.
- **Cause:** `follow` never took a retired source's own offset.
- **Fix:** The copy that retires a source brings its offset.
- **Test:** `StandbyTakeoverTest.aSourceThatWasRetiredBeforeTheFollowerSawItComesWithItsLastOffset`.
