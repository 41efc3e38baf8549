# One follower's hung disk stopped a rollback, and a standby

**Found by** an independent test of faults under load.

**How it showed.** The origin stayed ready and took `rollback`, which never ended. `follow` stayed with it and copied nothing.

**Cause.** A sick origin left service only if its ticks were late, and one with a hung disk ticks from memory.

**Fix.** An origin whose journal's disk does not answer is not ready, and refuses all that goes through the log with 503, so callers and their polls go to another.

**Test.** `ConvalescenceTest.aHungDiskKeepsAMemberOut…`. With the fix taken out, it fails.
The case that showed it, on real processes, holds with the fix.

**Cost.** Such an origin no longer takes writes or feeds children from memory.
