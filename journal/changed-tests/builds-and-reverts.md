# Tests that changed with the rules for builds and reverts

| Test | Change | Why it is as strict |
|---|---|---|
| `LineageTest.butNotIfEveryNightLeftItOut`, expected to fail | Is `butNotIfTheEditsHaveItWhole`, and must pass | It also compares the table, and tries a first night that gives the row |
| `LineageTest.withoutItsEarlierStateOnlyABuildThatLeavesItOutIsRefused` | Runs without `release-5-1` | Edits from before it still need the earlier version. With it, the test above requires the right row |
| `PastModel.revert` compared two replays to name tags | It follows each tag through the versions by the rule of doubt. `PastStory` also expects a version from an `--over-builds` that only ends a doubt | Rows and names must still be exactly the model's. It names more: a tag that a build gave the value that the revert would |
| `RevertUnderUnknownStampTest.andOneWhoseOldValue…` expected the row to be named | Expects the tag | Stricter |
| `BuildAfterRevertTest` expected a refusal for a job that lacks reverted changes, and none for one that read them | The first must be published with exactly its own rows, and the second is refused | It has the same kinds of bad change, and compares the whole table |
| `wrong_tags.py` expected a job from before the bad changes to need `--force=revert` | It must pass with no flag | A right job may no longer be refused |
| `revert_that_changes_no_row.py` took the job's score or a refusal | Takes only the score | Stricter |
| `revert_under_load.py` read the changes with `log` | Reads them as a copy, since `log` now leaves reverted ones out | It sees the same changes as before, and so decides for itself which are bad |
