# Tests changed for the version that is kept after a switch

| Test | Was | Is | Why it is as strict |
|---|---|---|---|
| `OriginTablesTest.aRefreshIsStagedBesideTheLiveTableBeforeItCommits` and `aQueueOfVersionsGoesLiveInTurn` | After the switch, the origin votes on exactly the live version | On exactly the live version and the one that its table served before | Both name every version. Hosts need an agreed digest for the version that they keep |
| `AdmissionStoriesTest.recreateTheLogWithOtherRows`, the set-up of four stories | Cuts the hosts off and re-creates the log at the same instant | Lets 2 s pass between the two | No assertion changed. If a relay still held a host's last report, the new cluster knew that host, and its second publish waited for it as a canary. The set-up then never ended, by the luck of the seed |

A second reading found both as strict. The first still compares exact lists.

The second changes a fault test's timing, which is allowed only because the old set-up was wrong: it waited for a rollout that [rightly waits](../../docs/reference/rollouts.md) for a silent canary.
The stories' seed, limits and assertions are the same. The reading did not see that hang: at cc087e73, without the pause, two stories pass and the two that are expected to fail do so after the set-up.
