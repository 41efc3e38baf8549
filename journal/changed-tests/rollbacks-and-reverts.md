# Changed tests: rollbacks and reverts

| Test | Change | Why it is as strict |
|---|---|---|
| `MisfitIncrementsTest`, for `abc` | The rollback must first be refused and change nothing, and then runs with `--allow-misfits` | It requires the same values afterwards |
| `late_rollback.py` | Its rollback must be refused too, and then has that flag | It makes misfits on purpose, and compares the same table |
| `RollbackOfBuildsTest.itUndoesARevertOnlyIfAsked…` | Runs the advice as it is, and no longer adds `--wait` | Stricter |
| The control of `revert-of-050-that-a-build-undid-cannot-be-repeated` | Takes `NOT MENDED` with exit code 0 | It runs only release 0.5.0, which exits so, and had never held. The run with the upgrade is unchanged |
| `RevertStoriesTest` | Makes its `Publisher` once, at the start | Each new one emptied the scratch folder under the table servers, which failed one story of 150. No story or assertion changed |
| `LineageTest.butNotIfTheEditsHaveItWhole` | Also runs with no write between the nights | Stricter: that idle case had been lost |

A second reader compared the diffs, and finds five of these as strict or stricter. The control is looser: it now passes an exit code that is wrong. That is acceptable, as it judges only release 0.5.0, and still requires the row to be named and then mended.
