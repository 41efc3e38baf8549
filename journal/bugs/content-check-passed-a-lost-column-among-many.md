# The content check passed a lost column among forty others

**Found by:** An independent test of builds.

**How it showed:** `f99` vanished from three rows in four, while `f1` to `f40` changed as on every night. The build was published.

**Cause:** The tally kept the names and families with the most changed rows, so harmless changes crowded out the harm.

**Fix:** Both are ranked by harm first.

**Test:** `TagTallyTest.ruinShowsAmongNamesThatChangeInMoreRows`.
