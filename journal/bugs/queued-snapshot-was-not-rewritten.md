# A queued version's damaged snapshot was not rewritten

- **Found by** an independent test of failing disks.
- **How it showed:** A lone origin found the damage, wrote nothing, and lost the version at its next restart.
- **Cause:** Only a live or rolling version was asked whether its chain was lost.
- **Fix:** Every version in service that is in memory is asked. A lost one that is not in memory no longer takes the others' turn.
- **Test:** `LostTableStoriesTest.aQueuedVersionsLostSnapshotIsCutAgain`.
