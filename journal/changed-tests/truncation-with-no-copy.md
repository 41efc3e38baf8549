# A truncation with no copy is now a question

Two tests required a running follower to go on after a truncation whose copy it could not see. That [lost lines](../bugs/truncation-lost-lines-with-a-warning.md).

- `FileIdentityTest.aRunningFollowerOfOneCounterIsNeverAsked` no longer has that way of rotating. `aTruncationWithNoCopyInSightIsAQuestion` has it, with a line that was lost before, and requires each line once.
- `FollowFileNightsTest.followingSurvivesTruncationWithAndWithoutACopy` now requires the question, and answers it. Its counts are the same.
