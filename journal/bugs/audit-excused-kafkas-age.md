# The audit's moves excused most reads from stating Kafka's age

**Found by:** A review of changes to fault tests.

**How it showed:** `move_model` asked for Kafka's age only of the new cluster's reads, and commit 5f227f20 ended that at the way back. `in-place` never asked for it.

**Cause:** The excuse is for release 0.1, whose connector cannot state its lag. It was applied to every release.

**Fix:** With any later release, every read on both sides owes that age for the whole run. With 0.1 it is owed while a new connector feeds the cluster, now also in `in-place`. The product needed no change.

**Test:** `python3 -m audit way-back --old` with 0.2.0 passed with seed 504288: 17,277 reads and 156,203 writes. It was not run with 0.1.

**Cost:** None.
