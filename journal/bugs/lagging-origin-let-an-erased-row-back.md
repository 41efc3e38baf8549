# An origin that lagged behind a restore let an erased row back in

**Found by** an independent test of upgrades and restores.

**How it showed.** The new origins ran without `--await-restore`. One was paused during `restore --erasures`, got a record from before its key's erasure, and thawed. The row was back.

**Cause.** A write is screened by the origin that receives it, which passed everything while it knew of no seed.

**Fix.** Such a write says so in its entry. The ledger refuses it with 429 `seeding` if the log has a seed, so no timing can get it through.

**Tried and dropped.** Screening again at the leader was weighed: a deposed leader can lag in the same way.

**Test.** `CursorsTest.aSeededLogRefusesAWriteThatWasScreenedBeforeItsSeed`. The finder's script broke before and holds now.

**Cost.** One more kind of proposal, and a retry at an origin that lags.
