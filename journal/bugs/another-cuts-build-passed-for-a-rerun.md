# A nightly build undid a whole build from a later cut

**Found by** an independent test of builds.

**How it showed.** While the nightly job ran and nobody wrote, an operator published the table without a user. The nightly build brought her back.

**Cause.** Two builds with one position counted as runs from one cut, of which the second replaces the first.

**Fix.** Since `release-5-1` a version records the name of its cut. A build that names a cut replaces only a run that named the same. Stamps that name none stay reruns.

**Test.** `LineageTest.aWholeBuildFromAnotherCutAtTheSamePositionIsNoRerun`.
