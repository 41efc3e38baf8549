# Tests changed for the version that is kept after a switch

| Test | Was | Is | Why it is as strict |
|---|---|---|---|
| `OriginTablesTest.aRefreshIsStagedBesideTheLiveTableBeforeItCommits` and `aQueueOfVersionsGoesLiveInTurn` | After the switch, the origin votes on exactly the live version | On exactly the live version and the one that its table served before | Both name every version. Hosts need an agreed digest for the version that they keep |
