# The tests of cuts and reverts, read again

A second reader, who wrote none of these, read each change in [the list](builds-and-reverts.md) against `0e84f0903`.

| Test | Verdict |
|---|---|
| `LineageTest.butNotIfTheEditsHaveItWhole` | Stricter in what it compares, but another story. It saves 20 increments between the two nights, where the old test, which was expected to fail, had no write. So that idle case is no longer tried |
| `LineageTest.withoutItsEarlierStateOnlyABuildThatLeavesItOutIsRefused` | As strict. It runs without the feature, and the test above has the same loss with it |
| `PastModel` and `PastStory` | As exact: rows and names must still be the model's. But it is less independent. It defined a doubt by two replays, and now restates the product's rule, down to which names it has seen. A mistake in that rule passes. `RevertStoriesTest` has an independent definition, but no deadlines, so a revert of tags that expire has no independent check |
| `RevertUnderUnknownStampTest` | Stricter: it expects the tag and not only the row |
| `BuildAfterRevertTest` | Stricter: it compares whole tables, for six kinds of bad change. One case has no successor: a stamp by offsets whose position has passed the changes |
| `wrong_tags.py` | As strict for the new rule. It is a dry run, as before, so only the exit code is judged |
| `revert_that_changes_no_row.py` | Stricter |
| `revert_under_load.py` | As strict. It still decides for itself which changes are bad |

No claim is made there that a bug cannot be fixed. Tags that a job derived from a bad change are listed as open.
