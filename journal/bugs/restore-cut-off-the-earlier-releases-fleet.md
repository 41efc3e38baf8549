# A restore during an upgrade cut off the subscribers of 0.4.0

- **Found by** an independent test of the fixes.
- **How it showed:** The new origin enabled `strict-rules` 7 s after its start, before the subscriber had found its table again.
- **Cause:** An empty cluster counted only the nodes that it had heard.
- **Fix:** A cluster that awaits a restore enables no feature until ten minutes after it, like a standby after a takeover. The list of dropped tables needs `strict-rules` at once, so it names the features that its cluster had. A subscriber's backup names none, and `restore` then says which drops it could not note.
- **Test:** `BackupSetTest.aClusterThatAwaitsARestoreHoldsItsFeaturesBackForTheFormerFleet`.
