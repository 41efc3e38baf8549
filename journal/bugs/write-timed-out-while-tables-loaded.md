# `write` timed out while the origins loaded their tables

**Found by** reading the fix in `writer-timed-out-while-tables-loaded.md`, which covered only the `Writer`.

**How it showed.** A `write` of one increment exited with 1 at an origin whose table was withheld for 35 s.

**Cause.** The command always set its timeout of 30 s. And a call that waits for its answer went by real time, not by the clock that stands still for a table.

**Fix.** Without `--timeout` it has the `Writer`'s allowance, and waiting calls go by that clock.

**Test.** The long `LoadingOriginNightsTest`, which failed with only the first half of the fix.

**Cost.** Such a `write` can take 10 minutes longer to fail.

The rig's `CommandTimes` timed `write --follow FILE`, which never exits. It now gives the file on standard input.
