# Attached readers took dropped rows for corrupt ones

- **Found by** the audit's `watched-caps`.
- **How it showed:** While an agent loaded a table in place of its rows, its readers got the error for corrupt data.
- **Cause:** The file had one mark for a shard that refuses reads.
- **Fix:** It has a second, which readers report as not ready. So does a view of the host's own that was open when the rows were dropped. Those of release 0.4.0 refuse the read as before.
- **Test:** `SharedRoomTest.readersAreToldThatDroppedRowsAreNotReadyAndThatDistrustedOnesAreDamaged`. The audit no longer excuses the error.
