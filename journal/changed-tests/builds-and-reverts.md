# Tests that changed with the rules for builds and reverts

| Test | Change | Why it is as strict |
|---|---|---|
| `LineageTest.butNotIfEveryNightLeftItOut`, expected to fail | Is `butNotIfTheEditsHaveItWhole`, and must pass | It also compares the table, and tries a first night that gives the row |
| `LineageTest.withoutItsEarlierStateOnlyABuildThatLeavesItOutIsRefused` | Runs without `release-5-1` | Edits from before it still need the earlier version. With it, the test above requires the right row |
