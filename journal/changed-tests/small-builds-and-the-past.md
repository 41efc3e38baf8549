# Small builds, now that origins keep the past

`SmallBuildsNightsTest` held every node's `chunks/` under five tables. An origin had 5.4, since it now keeps [the last day](../../docs/reference/history.md#how-far-back), and the test's 48 builds all fall within it.
No rolled snapshot is made here: that takes 500,000 changes, and the test has under 200.

| Node | Old check | New check |
|---|---|---|
| Relay and subscriber | Under five tables | The same |
| Origins | Under five tables | Under five and the past's documented three. They then restart with a retention of 8 s, so the past expires, and must come under five. The subscriber's rows must still be right |

The workload and the seed are unchanged. One thing is less strict: the restart and the short retention can also free chunks that are not the past's, so only the limit of eight would catch an excess of those.
In one run the origins held 618 KB before the restart, and 139 to 152 KB ten seconds after it. A table is 114 KB. The past's share of that was not measured apart from the retired versions'.
