# A second reading of the tests for roles, blocks and limits

A second reader went through every line that the changes to roles, writers' names, blocks, going live and limits of size took out of a test. Nothing was run.

| Test | Change | Verdict |
|---|---|---|
| `BasisTest` | `VersionHistory.add` is also given the start of the log | As strict |
| `SetAsideRoomTest` | Its write has a name, which must be kept | Stricter |

All else in those tests was added. None of that work claims that a bug has no possible fix.
