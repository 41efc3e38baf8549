# Tests changed for several tables

| Old test | New test | Why it is as strict |
|---|---|---|
| `SicknessTest.aLargeEntryCostsNoElectionWhereAllLinksAreSlow`, expected to fail. It gave Raft one entry of 15 MiB on links of 25 Mbit/s, and wanted the same term 6 s later | `TableStoriesTest.aLargeWriteCostsNoElectionWhereAllLinksAreSlow` | Origins no longer make such an entry once the feature `tables` is enabled, so the test moved to where it is cut. Size and links are the same. It wants the same term until a host shows the write, which is over 10 s, for the default table and a named one. Raft by itself would still fail the old test |
| `TransportTest.nodesOfTwoClustersMeetOnlyAsGuests…` went through every plane | It goes through the same six | On the four new ones each table's link has its own log, which `SharedLinksTest` checks |
| `TlsTest.eachRoleMayCallAndServeOnlyItsPlanes` | The same lists | It also requires each shared plane to admit just the roles of the plane that it carries |

A second reading found `TransportTest` and `TlsTest` as strict.

The large write's test is stricter for a cluster with `tables` enabled: it must pass, with the same size and links, for longer. It does not cover a cluster that has yet to enable that feature.
There a large write can still cost an election, which no test shows now. The old test was expected to fail, so no guarantee lost its check.
