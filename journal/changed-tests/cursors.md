# Tests that changed with sources' attempts and backups' points

| Old test | New test | Why it is as strict |
|---|---|---|
| `LateCopiesTest.aSourcesRefusedWriteIsNotSavedLater`, expected to fail | The same, passing | Its refusal is now made as the leader makes it, from the write. The write and the assertion are the same |
| `BackupTest.aLaterFormat…` refused format 3 | It refuses format 4 | Backups now have format 3 |
| `AdoptionTest.aBuildThatIsNewer…` | Its restored cluster has the fleet's epoch | The assertions are the same. With no epoch the count is now unknown, which a new test asserts |

**Second reader's verdict,** from the diffs of bfc87ea1, 2a348025 and 3e959821: all three are as strict.

- The first has the same claim, change and assertion. `Decline.forRow` is what `RowCheck` calls, and `SourceAttemptsTest` covers that path.
- The second still changes the present format to the next, and requires the refusal to name it.
- The third keeps its three assertions. Its old input, a seed with no epochs, now gives "unknown" in place of 10. That is a change of behaviour, which the manual states and the new test asserts.

## When refusals came to be kept by record

| Old test | New test | Why it is as strict |
|---|---|---|
| `LateCopiesTest.norIsAShorterOrLongerTry…` required the refused record to be saved behind another first record | It requires that to be refused, and a write in which the refused record itself is mended to be saved | The old line asserted [the fault](../faults-found/backups-and-stamps.md). A write must still get through with no new attempt. The test's refusals now list their fault, as the leader's do |

This row has had no second reader.
