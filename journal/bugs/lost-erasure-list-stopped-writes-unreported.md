# `check` did not say that a lost list of erased keys stops a restored table's writes

- **Found by** an independent test of earlier leads.
- **How it showed:** With the only copy of the list damaged, writes got 503, and `check` warned only of builds.
- **Cause:** A restored table screens writes by the list, and nothing reported that it could not.
- **Fix:** `check` is critical, says that no writes are taken, and names the ways out. The writes are still refused, since any of them could bring an erased row back. Nothing rebuilds the list.
- **Test:** `LostSnapshotTest.aRestoredTableSaysThatItsWritesWaitForALostList`.
