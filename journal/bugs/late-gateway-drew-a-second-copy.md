# A gateway that came late drew a second copy across regions

**Found by** an independent test of relays, and left over from [an earlier fix](healed-region-fetched-table-three-times.md).

**How it showed.** After a cut of 15 s, three versions of 23 MB crossed 1.8, 2.0 and 1.9 times.

**Cause.** A region's two gateways come back at different times. The second told the origin that it was starved unless the first had already answered, and quickly, so it was given chunks that had just crossed.
And if the first had finished, the origin had forgotten what it had given. Having them wait longer for each other had been tried, and did not help.

**Fix.** A relay that knows of a fellow asks from afar only for chunks that have yet to cross, until the fellow has given it nothing promptly for 3 s. The origin remembers what has crossed. The same script then gave 1.0 three times.

**Test.** `RegionsTest.aGatewayThatComesLateTakesWhatHasCrossedFromOneThatIsBusy`, which draws 1.8 and 2.0 copies without the fix.

**Cost.** A gateway whose fellow is frozen, or has just died, may wait up to 3 s longer for what that one had.
