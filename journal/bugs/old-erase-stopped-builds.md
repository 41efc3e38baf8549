# An `erase` that 0.2.0 saved still stopped builds by offsets

**Found by** an independent test of upgrades and restores.

**How it showed.** After an upgrade in place, every build that was stamped by offsets alone failed once the retention had passed that erasure.

**Cause.** Release 0.2.0 counted it as the last change with no source, and its state does not say what that change was.

**Fix.** A new leader reads the log back from that change, past the writes that only erase, and has the ledger count from the one before them. If their log is gone, as it is where 0.2.0 was failing already, nobody can know: the refusal now names the position to give as `--at`.

**Tried and dropped.** Applying the new rule to old entries was weighed: it would change their batches.

**Test.** `RetentionEdgeTest.directErasuresOfRelease020StopCountingWhileTheirLogLasts`. The finder's script broke before and holds now.

**Cost.** One more kind of proposal.
