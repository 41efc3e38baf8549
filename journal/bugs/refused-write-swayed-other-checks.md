# A refused write swayed other writers' checks

**Found by** an independent check of clients' histories.

**How it showed.** While one writer kept skipping a number, about 50 of 570 good increments of another got 400, and an increment overwrote text.

**Cause.** A write's rows were laid over the table from its proposal until the ledger refused it.

**Fix.** A write is checked only if the ledger would take it next, or it follows its queue's last proposal. Any other is first proposed without its changes, and is checked if the ledger says that it is in turn.

**Tried and dropped.** Answering such a write with `busy` was weighed: a new leader that is a moment behind would refuse good writes.

**Test.** `VettingTest.aWriteThatIsOutOfTurn…` and `aWriteThatOnlySeemed…`. The script failed on 0.2.0 and now holds.

**Cost.** A write that is out of turn holds its own writer's queue for one commit.
