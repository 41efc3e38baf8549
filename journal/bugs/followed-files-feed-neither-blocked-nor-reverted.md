# A followed file's feed name neither blocked nor reverted it

**Found by** an independent test of blocks and reverts.

**How it showed.** `writers block feed.jsonl@1b09da4b` said that it was blocked, and lines went on being saved. `revert` found no change, and exited with 0.

**Cause.** A file's lines have no source. The log names them by their bookmark, and feeds were matched only by source.

**Fix.** The feed's name ends as the bookmark's does, so a block goes by that. A revert looks the follower's name up. If a certificate or `--name` has named the lines instead, it finds no change, and any revert that finds none now exits with 1.

**Test.** `BlocksTest.aFollowedFilesFeedStandsForItsFollowerUnderAnyName`, `RevertTest.aFollowedFileIsRevertedByItsFeedsName` and `aNameThatMatchesNoChangeFails`.
