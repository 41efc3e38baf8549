# Tests that changed with the rules for builds and reverts

| Test | Change | Why it is as strict |
|---|---|---|
| `LineageTest.butNotIfEveryNightLeftItOut`, expected to fail | Is `butNotIfTheEditsHaveItWhole`, and must pass | It also compares the table, and tries a first night that gives the row |
| `LineageTest.withoutItsEarlierStateOnlyABuildThatLeavesItOutIsRefused` | Runs without `release-5-1` | Edits from before it still need the earlier version. With it, the test above requires the right row |
| `PastModel.revert` compared two replays to name tags | It follows each tag through the versions by the rule of doubt. `PastStory` also expects a version from an `--over-builds` that only ends a doubt | Rows and names must still be exactly the model's. It names more: a tag that a build gave the value that the revert would |
| `RevertUnderUnknownStampTest.andOneWhoseOldValue…` expected the row to be named | Expects the tag | Stricter |
