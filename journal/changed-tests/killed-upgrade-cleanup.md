# The cleanup between the steps of a killed upgrade

`KilledUpgradeNightsTest.aLoneOriginOpensWhole` failed once in CI, in no assertion. It deleted the folder of an origin that it had just closed in its own process, and a file appeared in `chunks/` meanwhile.

We did not find out which thread wrote it. `OriginNode.close` interrupts its chores without waiting for them, and gives its workers only 3 s, which a sync on a busy disk can pass. A real origin's process ends then, and its threads with it.

The test now moves the folder aside before it deletes it. Its steps and checks are unchanged. This has had no second reader.
