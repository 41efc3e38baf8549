# A re-created cluster kept the old log id

**Found by** an independent test of the origins.

**How it showed.** One empty origin heard the last old one before that lost its disk too. The new cluster took the old id, gave out a writer's id twice, and accepted the old log's stamp. Acknowledged writes were lost.

**Cause.** An empty member offered an id that it had only heard of, and kept it after its holder was gone.

**Fix.** An answer says whether its id is *founding*: drawn among the processes that run now, with no entry known. Only such an id is taken from an empty member, or lets an empty log be elected.
Any other is given up, even after the start, once all peers answer without entries.

**Tried and dropped.** Marking only borrowed ids leaves a member that was at the drawing and never got an entry: it lends the id to a second history. So any peer's restart ends the founding.

**Test.** `SafeStartScriptsTest.anIdTakenFromTheLastHolder…` and `aMemberThatNeverGotAnEntry…`. With the fix taken out, each fails.
The case that showed it, on real processes, failed before the fix and holds with it.

**Cost.** One bit in Raft's messages, now format 2. A restart while a cluster first forms makes it draw again.
