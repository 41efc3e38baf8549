# A standby took a rewind for a replay

**Found by** an independent test of recent fixes.

**How it showed.** A source lost its last records, and new ones took their offsets. After a takeover, a right build was refused until `--force=replayed`. The primary took the same build.

**Cause.** A copied change ends the wait of whatever is set aside at its offset, and then counts as a replay. The standby's own `truncated` entry matched the first new record.
Two twins, by reading: new records in a lost tail that held no change fell into a hole, which passes for an unmarked replay of release 0.2.0. And a lone record at the last lost offset looked like a replay until the rewind was copied.

**Fix.** A `truncated` entry matches no change. A change at an offset that the primary lists as reused is no replay; the primary lists its real replays too.

**Test.** `RewindBacklogTest`: `theFirstRecordAfterARewindIsNoReplay` and `norAreThoseInThePlaceOfALostTailThatHeldNoChange`. Both fail without the fix.

**Cost.** None. Release 0.2.0 lists neither, so behind it the twins still err towards asking.
