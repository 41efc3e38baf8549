# `write` doubled a file that was followed through a link

**Found by** an independent test of the fixes to `write`.

**How it showed.** A follower was given a symbolic link, and `write` the file itself. 100 increments counted 200.

**Cause.** A follower was found only by the path that it was given.

**Fix.** A follower lists each target of its link at the origins, and `write` looks there. `write` also resolves a link that it is given.

**Tried and dropped.** Only weighed: naming the bookmark by the target, which changes with each rotation.

**Test.** `WriteAndFollowTest.aFileThatIsFollowedThroughALink…` and `.soIsALinkToAFollowedFile`.

**Cost.** Up to 256 bookmarks, which hold a few thousand targets, and one more request for each path that `write` checks. A hard link is like a copy, and is not found.
