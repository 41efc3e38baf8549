# An hourly build hid what a revert had not mended

**Found by** an independent test of the fixes to reverts, before the release.

**How it showed.** A revert named a counter. The hourly job halved it again, and `--over-builds` then left it, with exit code 0.

**Cause.** The change was void from the first revert on, so the later job counted as clean, though it had read the value that was left.

**Fix.** No job's build ends a doubt. Only a valid overwrite or `--over-builds` does.

**Test.** `SecondRevertTest.aBuildFromAValueThatTheFirstLeftEndsNoDoubt`. `PastModel` follows the same rule.
