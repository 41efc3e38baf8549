# A full queue of versions ended `follow`

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** It exited at the 33rd build behind a paused rollout, so the log was no longer copied.
- **Cause:** Nearly every refusal of a reload was final.
- **Fix:** A full queue, a full disk, too many cuts and the like are tried again after a pause, while the log is copied.
- **Test:** `StandbyTakeoverTest.aRefusalOfAReloadThatPassesIsWaitedOut`.
