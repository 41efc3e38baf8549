# Keeping hourly builds went wrong in three corners

- **Found by** an independent test of the fixes to builds.
- **How it showed:** A build that was put back kept a bad build's values. Merged tags made a row of 5 MB. Offsets from between the cut and the publish of a 0.4.0 hourly build undid it.
- **Cause:** Edits were kept though a whole build had replaced them. Rows were measured before the merge. That release's build was placed at its cut.
- **Fix:** A build records the oldest that it kept, merged rows are measured, and such a build is placed by its delta or its switch. Lost edits now name their build.
- **Test:** `LineageTest`.

## A row that a second run leaves out

- **How it showed:** The row kept the first run's tags, as it was taken whole from the newest version.
- **Fix:** It is read from the chain of the version before the first whole build that followed its last edit. If that chain is gone, the build is refused and the row is named.
- **Test:** `LineageTest.norInARowThatTheMendedBuildLeavesOut`, which was an expected failure, and the two after it. The model of builds had the old rule from the manual, and now has this one.
- **Cost:** Such a run reads one more chain. One that comes several versions later is refused even if the first run left the row out too.
