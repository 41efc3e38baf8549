# A sick leader was kept after two changes that had not helped

**Found by** earlier tests of sick origins.

**How it showed.** After two quick changes of leader, a third whose disk failed kept the lead for a minute.

**Cause.** The rule that stops the lead from going round when all are sick had no exception.

**Fix.** A leader with a sick disk or a lossy link is replaced whenever a majority has been well for 10 s. **A choked link is still left alone for the minute.**

**Tried and dropped.** The same exception for choked links sent the lead round when all links were choked, since a member seems well while it only follows: 3 more terms in 40 s, where the test allows 1.
One extra try alone still failed that test in 11 of 20 seeds. To tell the two apart, a follower would have to measure what its link could carry.
Forgetting vain changes after 1.5 s of calm, not 5, replaced the third choked leader, but failed that test for both kinds of choked link.

**Test.** `SicknessTest.aSickLeaderIsReplacedEvenAfterChangesThatDidNotHelp`. `soIsAChokedOne` is expected to fail. The first fails with the fix taken out.
Its stalling disk was dropped when the story was made harder. It is back, and passes.

**Cost.** None.
