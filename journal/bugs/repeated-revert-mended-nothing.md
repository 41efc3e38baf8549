# A repeated revert mended nothing, and exited with 0

**Found by** an independent test of the fixes to reverts. Release 0.5.0 did not have it.

**How it showed.** Under 0.5.0 a feed was reverted, and that night the warehouse job brought the bad record back. After the upgrade the same `revert` found no row to mend, even with `--over-builds`. So it did after a mistaken `--force=reverted`.

**Cause.** A change was void from its first revert on, so every later build was taken to owe it nothing. But that is known only of a build that was checked. For the same reason a night of 0.5.0 counted as the job's answer to `input_reverted`, though nobody had been asked.

**Fix.** A build records the reverts that it passed only on its publisher's word. To revert a change again takes that word back: a tag that such a build changed is in doubt, and so is one that any build from before `release-5-1` changed. Only a recorded answer spares later nights the question.

**Weighed.** To doubt those builds in every revert. Then a revert of any other writer would name each tag that a mended warehouse job had changed since.

**Test.** `SecondRevertTest.aBuildThatWasForcedPastTheFirstByMistake…`, `BuildAfterRevertTest.aNightFromBeforeTheUpgrade…`, and the script `revert-of-050-that-a-build-undid-cannot-be-repeated`.

**Cost.** A field in the ledger, from `release-5-1` on. A job by offsets is asked once about a feed that 0.5.0 reverted. A repeated revert also names the tags that a rightly forced build changed.
