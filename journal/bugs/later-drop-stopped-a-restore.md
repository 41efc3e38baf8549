# A drop after the backup stopped the whole restore

- **Found by** an independent test of the operator's tools.
- **How it showed:** The newer list of erased keys lacked the table. If its name had been used again, the dropped rows came back.
- **Cause:** The restore read only the older backup's drops.
- **Fix:** It leaves out the tables that the list's backup shows to be dropped, and restores that record too.
- **Test:** `DroppedTableBackupsTest.aNewerListKeepsTablesThatWereDroppedSinceOutOfARestore`.
