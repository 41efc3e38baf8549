# A publish waited for a build whose only copy was damaged

**Found by** the simulator: `bin/rig sim --seed 169` at bc1b56aa. Later commits pass that seed without having mended the cause.

**How it showed.** A publish had not ended 90 s after every fault was healed.

**Cause.** The builder's disk damaged a chunk of the snapshot before any other origin had it. The others asked for it in vain, and the publish would have waited
its full 30 minutes for a majority. The builder also went on saying that it had the snapshot, so a copy that was known to be damaged counted towards that majority.

**Fix.** An origin no longer claims a manifest while it knows that part of it is missing. A copy to a majority fails once the builder's own has been
incomplete for 20 s. Nothing is committed by then. Fresh snapshots and erasure lists are copied by the same code.

**Test.** `DamagedBuildStoriesTest`. Its first case fails without the fix. Seed 169 passes at bc1b56aa with the fix applied. No test shows the withdrawn claim alone.

**Cost.** A publish also fails, and must be run again, if the builder's disk cannot read the build for 20 s while it is copied.
