# A host at its memory cap kept an erased row on disk

- **Found by** an independent test of open leads.
- **How it showed:** The row was in the host's checkpoint 26 hours after the origin had dropped it.
- **Cause:** Only a newer checkpoint replaced an old one, and a stuck table can give none.
- **Fix:** A host that can fit neither the log nor a snapshot deletes its checkpoint and old log once the origins' log has passed its table. It writes that table again only as the way back from a try at a snapshot. Behind `strict-rules`, the catalog also says up to where erasures are due, and such a host then drops its rows from memory and from its shared file.
- **Test:** `AgentAtItsCapStoriesTest.itsDiskKeepsNoTableOlderThanTheOriginsLog` and `itGivesUpItsRowsOnlyOnceAnErasureThatItLacksIsDue`.
- **Cost:** After a whole retention at its cap, a host has no table to restart from. If it lacks an erasure, it stops serving its stale table 20 hours later.
