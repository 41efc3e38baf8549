# A lagging feed's write that raced an erasure brought the user back

**Found by:** An independent test of erasures and restrictions. Release 0.5.0 has it too.

**How it showed:** A feed is 3 s behind, and its old record is on its way while the key is erased. The log had the `erase`, and then the old `put`. Nothing was set aside, and the row stayed. That happened for 16 of 150 erasures when aimed, and 4 of 166 when not.

**Cause:** `BacklogScreen` judged a write at the door, by the erasures that had been applied. One that was saved between the screening and the write was never compared with it.

**Fix:** The write says up to which erasure it was screened. The ledger sends it back if a later one has any of its keys, and its origin screens it again. See [the decision](../screened-at-the-commit.md). The ledger is the same for a placed table.

**Twins, mended with it:**

- A followed file's write, and a replay of a set-aside record.
- A feed that kept up at the door, and whose write then lay in a paused origin.
- An origin that had yet to hear of the feed did not screen its write at all.
- A backlog's write with only bad records was never screened, so their copies kept an erased key.
- A followed file's erasure that was refused still counted as its own, and hid someone else's of that key.

**Test:** `RecentErasuresTest`, `OvertakenWritesTest`, `ErasedBacklogTest.aBadRecordLosesItsCopyThoughItsWriteHasNoChange`, and the script `backlog-races-an-erasure`.
`followed-file-races-an-erasure` has a real follower, three origins and a placed table: 6 of 200 users came back before, and none now. In `backlogs-under-steady-erasures`, 300 writes with bad records were each saved at their first request, beside 6,060 erasures of other keys.

**Cost:** It waits for `release-5-1`. A source's write has a few more bytes in Raft's log, and its keys are hashed only if an erasure has overtaken it.
