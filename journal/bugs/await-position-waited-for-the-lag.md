# `awaitPosition` waited as long as the host lagged

- **Found by** a developer.
- **How it showed:** It timed out for a position that views showed.
- **Cause:** Only a tick that the table had reached showed its log to be the origins'.
- **Fix:** A later tick shows that too, if the host holds the log up to it and that log continues the table.
- **Test:** `HostCodeTest.aLaggingHostVouchesForAPositionThatItShows`.
