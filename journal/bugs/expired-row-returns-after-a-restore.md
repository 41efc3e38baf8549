# After a restore, a removal of tags confuses an empty row with an absent one

**Found by** an independent test of restores. It is open.

**How it shows.** In the ten minutes after a restore or a takeover, `remove_tags` on a row whose tags have all expired leaves an empty row, where there should be none. One that takes a row's last live tag, beside an expired one, leaves it absent, where it should be empty. No tag is wrong.

**Cause.** The log's time is [held](../resent-increments.md), so that expired counters stay for the increments that are sent again. The removal is dated by that time, at which those tags still live.

**Tried.** Three rules that date a removal by the present were run on the real rule for rows, in 20,000 seeded stories of one row. It has a tag, and in half of them a counter with a `ttl` of a minute. A client removes the tag, and in half of the stories a source then resends up to five increments. The right answer is that of the lost log with the removal at its end.

| A removal is dated by | Wrongly empty or absent | Wrong counter |
|---|---|---|
| The held time, as it is | 7,640 | 0 |
| The present | 2,512 | 1,113 |
| The present, if it leaves no live tag | 2,512 | 1,113 |
| The present, if it takes the last tag or the last live one | 2,512 | 970 |

Each mends the finder's two rows, by dropping the expired tags that the hold is there to keep. The resent increments then open other windows, so a frequency cap is wrong. That is worse than this bug, and none was built.
A third of the wrong rows also stay, as a resent increment puts an expired tag into a row that was emptied.

These were weighed on paper:

| Design | Why not |
|---|---|
| The leader turns such a removal into none, or adds the expired names to it | It sees only the live version. After a rollback or a build, a live tag of that name would stay, or be lost |
| Such a removal gets 429 until the hold ends | A writer would stop for ten minutes after a failover. A feed would stop for good, as the hold waits for it |

**The two runs.** A row has a live tag and an expired counter, and the tag is removed. If no increment follows, the row must read as empty, so it can have no expired tag. If some do, it must still have that counter. The system cannot know which, and a row has no state that serves both.

**Left to try.** Such a state: a mark in the row that it was emptied. It changes rows, their digests and the readers in other languages, and needs a feature.

**Test.** `expired-row-returns-after-a-restore` is expected to fail.

**A second reading.** This is a real attempt that failed, and no proof. The two runs need different answers only while a row has no mark, and the page itself names that fix. The figures were not reproduced.
