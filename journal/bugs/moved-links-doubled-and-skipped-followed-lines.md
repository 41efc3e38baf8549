# Moved links doubled or skipped a follower's lines, and four cases of 0.4.0 no longer worked

**Found by** an independent test of the latest fixes, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With `--again` left in a service's line, a folder was copied and its link moved. All lines counted twice | The last flag was recorded by the real path alone | It is recorded by the given path too |
| A folder's link moved while the follower was down. The old file's last lines were skipped without a word | Nothing recorded where the path had led | `LastTarget` does. The follower asks if the old file has more |
| A file's link moved to a folder with an older rotated file, and the running follower stopped | That file was taken for a new one | It is old if it was last written and renamed before the previous look |
| Files numbered 7, 1, 2 were refused, and no flag answered | Only a leading zero showed numbers that start over | So does a gap, if the numbers rise with the times. `--resume` confirms the order |
| A named load of `/dev/stdin` from a removed file said "no such file" | It has no real path | It is loaded as a pipe is |
| A copied folder took `--resume` twice, with a start in between | Taking over spent the flag | The flag also covers the copy, if no other file is involved |

**Test.** `WriteAndFollowTest.aCopyBehindAMovedLink…` and `.aLinkThatMovedDuringAnOutage…`; `LayoutsTest.aFileBesideALinksNewTarget…` and `.weekdays…`.
`WriteAndFollowTest.aRemovedFileIsLoadedThroughItsDescriptor`.

**Cost.** A few more requests at a follower's start, and two more bookmarks for a path through a linked folder.

What this left open is in [A follower guessed what lay behind a moved link](follower-guessed-behind-a-moved-link.md).
