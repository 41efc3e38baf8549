# The wait for lost hosts ran out, and a bad build went on (open for the smallest fleets)

**Found by:** The tests of [the fix before](waves-waited-for-the-wrong-hosts.md).

**How it showed:** A build that spared the canaries reached all of 200 hosts that closed their subscribers, and all of 8 that died, 20 intervals a wave.

**Cause:** A host that has left can neither return nor be forgotten, and a few silent ones may be an outage. So each wait had an end.

**Fix:** The leader pauses the rollout if more have left than chance explains, or if a wait has run out and a later wave also loses most of its hosts. A pause outlasts leaders, and has a way out: `rollout resume`.
Hosts that were absent during a pause do not pause it again.

**Still open:** One loss in a small fleet looks just like an outage, which a good build must outlast. Where the next wave is the last, the build reaches everyone.

**Test:** `RolloutTest.aBuildWhoseHostsCloseAndStayAway…` and `.aBuildThatKillsTheHostsOfASmallFleet…` have lost their marks. `.aRolloutThatLostHostsHavePaused…` and `.aGoodBuildOutlasts` hold the other side.
`.aBuildThatKillsTheHostsOfATinyFleet…` is expected to fail. Not run on real processes.

**Cost:** Two outages that each take a wave pause a good build until someone resumes it. A new leader does not know that a wait ran out, and may pause once more for hosts that were excused.
