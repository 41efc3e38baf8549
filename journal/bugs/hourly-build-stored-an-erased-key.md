# An hourly build stored an erased key

- **Found by** an independent test of builds and erasure.
- **How it showed:** In a table with deadlines, a `--changed-only` build named an erased key. Its row was ignored, but the key and its tag names were on the origins' disks again. After an `unerase`, a nightly build that kept those edits lost the tags.
- **Cause:** The record of edits compared a copy of the job's rows from before erased ones were taken out.
- **Fix:** `Edits` records no erased key.
- **Test:** `HourlyEditsTest.aRowThatIsIgnoredAsErasedLeavesNoEdit`.
- **Cost:** Once a table has erasures, each key of such a build is hashed.
