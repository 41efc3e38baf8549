# After a long cut, a region's relays each drew a copy

**Found by:** CI, once.

**How it showed:** `RegionsTest.aRegionThatIsCutOffGoesOnFromWhatItHad` counted 1.85 copies across, where it allows 1.8. Its seed was not kept, and none of 554 others failed.
They drew 1.03 to 1.75 copies, with a median of 1.35. 9d193e5a drew the same on 542 seeds, so the fault is not new.

**Cause:** During a long cut all far sources have failed equally often, so they take turns, and after 30 s relays that are no gateways try them too. When the cut healed, each relay
went on with whichever had its turn. Those sources do not share out the chunks between the relays, so up to three fetched the same ones at once.

**Fix:** A relay that is stuck hangs up on a far source that is not its first choice, until 3 s after the first such source has answered. After that it uses one only if it is still stuck.
On 552 seeds the same test now draws 1.02 to 1.10 copies. Subscribers are left as they were: they have no lanes, and draw little before a relay delivers again.

**Test:** `RegionsTest.afterALongCutTheGatewaysAgainDrawOneCopy` allows 1.2 copies, and draws 1.40 to 1.65 without the fix.
`afterALongCutAnotherRelayFetchesIfTheGatewaysStayCutOff` shows that the other way across stays open.

**Cost:** The median load ends 0.3 s later after the heal. If the gateways stay cut off, it ends 4 s later.
