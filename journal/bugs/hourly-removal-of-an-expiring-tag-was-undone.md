# An hourly job's removal of an expiring tag was undone

**Found by:** The project's own records, and then on real processes an independent test of builds.

**How it showed:** An hourly job took a segment from a user who had opted out, and gave no `expired_by`. The tag expired before its publish. The nightly build then brought the segment back.

**Cause:** `JobTime` guessed that the job had dropped the tag as expired, which is no edit.

**Fix:** `BuildEdits` reports a doubt wherever that guess decides, and the build gets `expiry_unknown`. It does so too where no stored version shows the rows at the stamp, as a sweep may have left no trace of the tag.

**Test:** `HourlyEditsTest.onlyTheJobKnowsWhy…` and `withoutItsPastAJobMustGiveItsTime`.

**Cost:** A right hourly job that drops expired tags is refused until it gives `expired_by`. The manual's job now does.
