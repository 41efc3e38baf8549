# A running follower stopped at each rotation to an unusual path

- **Found by** an independent test of the latest fixes, with logrotate.
- **How it showed:** With `copytruncate` and `olddir old/feed`, or a date with colons, a week or no separator, it asked for the copy. Nothing was lost.
- **Cause:** A truncation with no copy had become a question, and the follower knew too few places and names.
- **Fix:** Before it asks, it searches deeper and under more names. It goes on if just one such file is new, and that holds the saved lines.
- **Test:** `LayoutsTest.aRunningFollowerFindsACopyWithAnUnusualPath`.
- **Cost:** One search for each such truncation. These names do not count as rotated otherwise, since files that an earlier release saved would then look new.
