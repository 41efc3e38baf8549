# A restart after a drop enabled a feature over the table's older hosts

**Found by** an independent test of the feature gate.

**How it showed.** A host of 0.5.0 held back `release-5-1`. Its table was dropped, the origin restarted, and the feature was enabled within seconds. The host never loaded the new table of that name, and `check` said OK.

**Cause.** A dropped table's hosts have nowhere to report. `FeatureGate` remembered them only in memory, and in a log with no snapshot it took itself to know every node.

**Fix.** An origin that did not itself hear a dropped table's hosts listens for ten minutes before it enables anything, as one that started from a Raft snapshot does. A host that is in the table's roster and has been silent since the restart now counts too.

**Weighed and left.** The drop's time or its hosts' names could be in the log. But the drop may have been made by the release before, which would note neither.

**Test.** `FeatureGateTest.aDropHoldsItBackForTenMinutesUnlessTheTablesHostsAreKnown`, and the script `restart-after-a-drop-enables-the-feature`.

**Cost.** A young cluster that has ever dropped a table gets a new feature ten minutes after the leader's restart, as an older one does anyway.
