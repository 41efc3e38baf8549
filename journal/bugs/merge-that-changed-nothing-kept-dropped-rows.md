# A merge that changed nothing kept rows that the nightly job dropped

**Found by** an independent test of the fixes to reverts, before the release.

**How it showed.** An hourly merge repeated a user's score. The nightly build left the user out, and she stayed.

**Cause.** Every name in a merge had become an edit, and a row with an edit is kept if the job leaves it out.

**Fix.** The record tells a confirmation from a change. It still overrides the job's tag, but only a change keeps a row.

**Test.** `MergeNamesTest.butItKeepsNoRowThatItDidNotChangeAndTheJobDropped`.
