# A scan held the whole of the version before

**Found by** a second rewrite within an hour, at 10 GB on 100 hosts.

**How it showed.** Most hosts dropped the version that they had kept for a rollback, but its memory stayed taken. The next version did not fit, and the rollout stalled. No read was wrong.

**Cause.** A scan held every block that was made before it and retired after it, in the shards that it had yet to read. That includes all of a kept version.
We infer that those hosts were writing a checkpoint, which is a slow scan. Their logs do not say.

**Fix.** A scan holds an image only if its own index leads to it. Pages and buckets are still held by their age.
**That was not enough:** [at 1 GB on real processes](../hundred-hosts.md#the-same-story-at-1-gb), the stall is the same with the fix as without. [The rest was found later](scan-kept-the-room-of-a-dropped-version.md).

**Test.** `KeptStageTest.aScanOfTheServedVersionHoldsNothingOfTheOneBefore`.
