# A running `write` took a standby for a restore, and saved its lines again

**Found by** an independent test of the operator's tools.

**How it showed.** The primary was lost in the middle of a file, and its names were pointed at the standby. `write` said that all it had saved was lost, and exited with 0. 49,152 of 150,000 increments counted twice.

**Cause.** An origin tells clients the log and position of its seed. A standby's seed is where it began to follow, and it has gone far past that.

**Fix.** Only a restore's seed is told, by the rule that `adopt` already had. So a `Writer` or `write` keeps to its own log, as the manual says, and fails when its time is up.

**Tried and dropped**, on paper. Telling the offset of `tidemark.followed`: that still moves until the takeover, so a line could be sent again and then copied.

**Test.** `OvertakeTest.aRunningWriterDoesNotTakeTheStandby…`, which failed before. The script holds.

**Cost.** Those clients must be started again after a takeover.
