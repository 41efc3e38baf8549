# A restart beside new origins went back, or followed a shorter log unasked

**Found by.** The restore story in CI, and the manual's own caveats.

**How it showed.** A subscriber that had met re-created origins and was restarted before its next checkpoint served an earlier state, or stayed unready. After origins came back from old copies, one that restarted from an older checkpoint followed them without `adopt`.

**Cause.** The stream deleted the former log as soon as it met another, and after a jump did not even wait for the restart to read it.

**Fix.** The disk changes logs only when the table has: until then the new log is followed in memory. A restart replays its own log first, and takes no snapshot that jumps past it unchecked. What remains cannot be known: a subscriber that was away until the origins dropped the log at its position has nothing to compare its chain with, and to ask for `adopt` there would stop every host that was merely away for long.

**Test.** `AdmissionStoriesTest.besideRecreatedOrigins…` and `.restartedFromACheckpointOlderThanALoss…`.

**Cost.** The former log stays on the disk until `adopt`.
