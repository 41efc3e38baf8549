# Output files and stamps were empty after a power cut

**Found by** an independent test of the code's assumptions.

**How it showed.** On a copy of the device taken after `cut --stamp`, `export --output` and `log --output` had exited 0, the files had their names and no bytes. An empty file of changes reads as no changes.

**Cause.** They were renamed without a sync.

**Fix.** `DurableFiles.rename` syncs the file, renames it and syncs its folder.

**Test.** `CutOffStreamsTest.aStampAndAnOutputAreSyncedBeforeTheyGetTheirNames`, which records the JVM's syncs. Without the fix that fails. The case that first showed the bug now holds.

**Cost.** The commands wait for the disk.
