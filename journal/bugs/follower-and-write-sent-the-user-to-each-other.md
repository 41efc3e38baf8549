# The follower advised a `write` that was refused

**Found by** an independent test of the write command.

**How it showed.** The follower exited and said to save a rotated file with `tidemark write`. That refused, as the follower "saves the rest when it runs". Nothing was lost.

**Cause.** The advice was older than the check for followed files.

**Fix.** The follower's questions name `tidemark write --again`.

**Test.** `TailTest.aCopyThatTheFileStillStartsWithIsAQuestion`.

**Cost.** None.
