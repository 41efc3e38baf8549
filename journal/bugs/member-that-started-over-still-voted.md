# A member that had started over still cast the vote that it owed

**Found by:** `StormTest`, with a fresh seed, in one run of many.

**How it showed:** "A vote is on disk before it is cast" was broken, in the simulator only.

**Cause:** An empty member gives up its log id once no peer has entries of that log, and must then owe nothing. Raft looked for that by asking whether it was
still starting. With every answer at hand it was through again in the same step, with its vote given up on disk and still owed in memory. The bug came with the founding ids.

**Fix:** The start says that it has started over, however soon it is through.

**Tried and dropped:** Nothing.

**Test:** `StormTest.aMemberThatStartsOverAtOnce…`, which replays that seed.

**Cost:** None.
