# A lossy leader of five was replaced late

**Found by** a review that ran `SicknessTest` on more seeds.

**How it showed.** With seed 47, a leader that lost 5% of its packets was still there after 2 s, and a write then waited 107 ms.

**Cause.** With four links, blame took twice as many late pulses as with two, and two on each of three links.

**Fix.** It takes seven in all, on most links, and two on two of them. By arithmetic that is no likelier by chance than five on two links. It remains a matter of counting losses:
in 2 of 300 seeds too few came in 2 s, and one write waited 109 ms.

**Test.** `SicknessTest.aLossyLeaderOfFiveIsReplaced…`, and the class with `-Dseed=47`. With the fix taken out, it fails.
`aLossyLeaderIsReplacedInTime…` has one of the two seeds, and is expected to fail.

**Cost.** None.
