# Keeping hourly builds went wrong in three corners

- **Found by** an independent test of the fixes to builds.
- **How it showed:** A build that was put back kept a bad build's values. Merged tags made a row of 5 MB. Offsets from between the cut and the publish of a 0.4.0 hourly build undid it.
- **Cause:** Edits were kept though a whole build had replaced them. Rows were measured before the merge. That release's build was placed at its cut.
- **Fix:** A build records the oldest that it kept, merged rows are measured, and such a build is placed by its delta or its switch. Lost edits now name their build.
- **Test:** `LineageTest`. It expects one failure: a row that a second run leaves out is kept whole from the first, as no earlier state of it is stored.
