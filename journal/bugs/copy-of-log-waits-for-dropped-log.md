# A replaced origin whose copy was held up never recovered

**Found by** an independent test of the origins.

**How it showed.** An empty origin could not copy the log for a while, and the retention moved on. Given room, it asked for ever for log that the peers had dropped, and took no more entries.

**Cause.** Far past its snapshot a member ignores entries, among them the one that moves the log's start. It could take no snapshot until it had the log from the old start.

**Fix.** A peer that is asked for dropped log says where the log now starts, and the copy goes on from there.

**Test.** `OriginLogTest.aCopyGoesOnFromWhereThePeersHaveDroppedTheLog`. With the fix taken out, it fails.
The case that showed it, on real processes, failed before the fix and holds with it.

**Cost.** Two more answers between origins; the history plane is format 2.
