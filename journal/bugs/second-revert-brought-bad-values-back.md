# A plain revert after `--over-builds` spoiled the rows again

**Found by** a trial of the manual as an ad platform's first hour.

**How it showed.** A writer overwrote tags while a job ran, and `revert --over-builds` mended them. A plain revert of the same writer then gave them the bad values back.

**Cause.** Builds and reverts were ordered by their positions. With no write between, the build did not count as earlier than the first revert.

**Fix.** Versions are ordered by number, and each tag is followed through them: see [the design](../void-changes.md#what-a-revert-knows). A revert with `--over-builds` ends the doubt in the tags that it touched.

**Test.** `SecondRevertTest.evenIfTheBuildAndTheFirstRevertHaveOnePosition`, and `PastPropertyTest`.
