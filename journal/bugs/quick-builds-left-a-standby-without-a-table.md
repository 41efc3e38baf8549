# Quick builds kept a standby without a table

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** It had none after eight whole downloads.
- **Cause:** A download was dropped if the primary had any newer version.
- **Fix:** It is dropped only if a later version rolled it back.
- **Test:** `StandbyTakeoverTest.aTableThatIsReplacedDuringItsDownloadIsStillTaken`.
