# `write FILE` and `write --follow FILE` each saved what the other had saved

**Found by** an independent test of the clients.

**How it showed.** 500 increments counted 1,000 times, in either order. The follower's advice to save a rotated file with `write` led the same way.

**Cause.** Each form had bookmarks of its own, and read no others.

**Fix.** A follower that has saved nothing looks for earlier runs as `write` does, and asks; `--resume` goes on after them (`Loaded`). `write` asks at a file that is followed, or was rotated from such a path since the following began, and names the last saved line if it can (`Followed`). Each looks again after it has made itself known.

**Test.** `WriteAndFollowTest`. `WriteCommandTest` followed and loaded one path in different tests, and now uses two.

**Cost.** A path that was once followed needs `--again` or a `--name` to be loaded. A copy elsewhere is not recognised; that is a known issue.
