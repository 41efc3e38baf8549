# `follow --split-writes` can show part of a write

**Found by** the manual, which has it as a caveat.

**How it showed.** Behind release 0.1, after a stop of over 100,000 changes, the flag lets the follower cut the log where a write may not end.

**Cause.** That release's log does not say where a write ends, and no other call of it does. Any cut of a stretch with no observed head and no change of source may fall inside a write, and one write here cannot hold the whole stretch.

**Fix.** None is possible on this side of the wire. Without the flag the follower stops and loses nothing, and an empty cluster can follow again with whole writes. Releases from 0.2.0 mark their writes, so the flag does nothing behind them.

**Tried and dropped.** Taking a new table in place of the stretch was weighed and not built: subscribers still on the old version would get later changes on a state with a hole.

**Test.** `StretchTest` shows the refusal, and that marked writes are never cut.

**Cost.** None.
