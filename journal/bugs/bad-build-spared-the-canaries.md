# A build that spared the canaries reached everyone

**Found by.** A comparison of the manual with the design.

**How it showed.** In a story of 200 subscribers, a build that killed every host but the canaries was given to wave after wave. And four canaries in a row with no room for a version held up a fleet that had room.

**Cause.** A wave was judged by the hosts that were heard, so the dead left the count, and after its patience it passed in any case. The limit on canaries, meant for a build that kills them, also counted those that were well.

**Fix.** `Losses` compares the hosts that were reached with those that were not. The next wave waits while at least two are lost, and their share is a tenth above the others'. A canary that goes on serving and reports a problem takes no place under the limit.

**Tried and dropped.** Only weighed. Pausing when a tenth is lost: a zone's outage would stop every rollout, and a pause needs an operator even after the hosts are back.

Built, for tiny fleets: pausing when most hosts that were reached are gone and the next wave would take all the rest. It spared the last hosts of every fleet of 4 to 16 in which two had died before them.
But it also stopped the good build in `RolloutTest.aGoodBuildOutlasts`, where an outage or a scale-down takes just those hosts. Until the last wave starts, the origins hear the same in both stories, so no rule can pass both.
With one host before the last wave, it would also have any single failure stop a rollout (`aGoodBuildOutlastsAnyOneHostOfATinyFleet`). `aBuildThatKillsTheHostsOfATinyFleet…` stays expected to fail.

**Test.** `RolloutTest.aBuildThatSparesTheCanaries…`, `.norDoesOneWhoseHostsRestart…` and `.canariesThatHaveNoRoom…`. `.aZoneThatIsLost…` shows the other side.

**Cost.** In a small fleet, two hosts that die by chance in one wave hold the rollout until they return or are forgotten. A new leader knows the silent hosts, but not those that restarted before it led. A build that answers wrongly, and that no host vetoes, still goes out.
