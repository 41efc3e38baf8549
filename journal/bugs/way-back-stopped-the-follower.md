# The way back stopped the follower

**Found by** an independent test of upgrades.

**How it showed.** Publishing the backup on the old cluster ended the follower, so bidders that had not moved back went stale.

**Cause.** The follower refuses a table after direct writes, and cannot know that this one holds them.

**Fix.** The steps now start it with `--drop-direct-writes` before that publish.

**Test.** The finder's script holds with that step. There is no other test.

**Cost.** One more restart of the follower.
