# `adopt` gave up changes that it had not counted

- **Found by** an independent test of backups.
- **How it showed:** Right after `restore`, `adopt` heard from no subscriber, opened, and a host gave up 500 changes.
- **Cause:** A host looks for a missing table only every 4 to 12 s.
- **Fix:** The origins say when their count is complete, and the command waits for that. It says that absent hosts are not counted.
- **Test:** `AdoptionTest.aCountIsCompleteOnlyOnceEveryRunningHostHasLookedForTheTable`.
- **Cost:** `adopt` takes up to 16 s more just after a table is created or its origins start.
