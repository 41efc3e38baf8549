# A dead `write --follow` did not show

**Found by.** A comparison of the manual with the design.

**How it showed.** After a follower had stopped at a bad line, reads said that they were fresh, and `check` said nothing of it.

**Cause.** A followed file was no continuous feed.

**Fix.** The follower declares a feed before its first line. After taking a token it waits until it has saved all that its files had, and has seen its bookmark unchanged at the origins, and then proves. A pipe has no name that outlives its process, so it is no feed.

**Test.** `WriteResumeTest.aDeadFollowerShowsInCheck` and `.aFollowersLagIsSmall…`. Both failed without the fix.

**Cost.** An idle follower proves about four times a second, so reads state about half a second more at worst. One that is stopped for good must be retired, or staleness grows. Each counts against [the cap on feeds](refused-feed-hid-its-lag.md).
