# An origin that had just restarted called a live fleet critical

- **Found by** an independent test of backups and erasure.
- **How it showed:** For under a second, `check` got "0 of 3 subscribers are live" for a named table.
- **Cause:** Only the table `default` was asked whether it had heard from its fleet.
- **Fix:** Each table that the verdict covers is asked.
- **Test:** `FleetStatusTest.aCurrentVerdictWaitsUntilEveryTableHasHeardFromItsFleet`.
