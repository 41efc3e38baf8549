# A merge that agreed with its cut counted for nothing

**Found by** a trial of the manual as an ad platform's first hour, and an independent test of the past.

**How it showed.** A merge confirmed a consent while the nightly job ran, and the nightly's stale value won. A writer wrongly removed a consent and a row, a job then rightly removed the same, and the revert brought both back unnamed.

**Cause.** The command turned a merge's lines into whole rows, and the origins recorded only what differed from the cut.

**Fix.** Since `release-5-1` the upload also says what each line names, in records of their own, so a row that travels as a print loses nothing. All of that is an edit. A `--changed-only` line carries other teams' tags, so only its differences count, but its deletion of an absent row is marked for reverts. Taking whole lines for edits was tried in a model, and gave wrong rows in 2% of its stories.

**Test.** `MergeNamesTest`.

**Cost.** A merge uploads and stores its keys and names once more. Earlier merges, and those of older commands, keep only their differences.
