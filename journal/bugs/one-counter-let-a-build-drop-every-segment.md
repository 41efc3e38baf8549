# One counter let a build drop every segment

**Found by:** An independent test of builds.

**How it showed:** After one increment of `seg:7:clicks`, a build that dropped every `seg:N` was published.

**Cause:** Any counter excused its whole prefix.

**Fix:** A counter excuses only names that differ from its own in their digits. A prefix is judged by its other names. Where the tally has kept only 32 of them, it is excused if half of those are counters.

**Test:** `TagTallyTest.aCounterExcusesOnlyItsOwnName`.
