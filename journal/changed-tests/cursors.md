# Tests that changed with sources' attempts and backups' points

| Old test | New test | Why it is as strict |
|---|---|---|
| `LateCopiesTest.aSourcesRefusedWriteIsNotSavedLater`, expected to fail | The same, passing | Its refusal is now made as the leader makes it, from the write. The write and the assertion are the same |
| `BackupTest.aLaterFormat…` refused format 3 | It refuses format 4 | Backups now have format 3 |
| `AdoptionTest.aBuildThatIsNewer…` | Its restored cluster has the fleet's epoch | The assertions are the same. With no epoch the count is now unknown, which a new test asserts |
