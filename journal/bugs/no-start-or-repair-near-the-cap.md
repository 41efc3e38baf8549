# A subscriber near its cap could neither start nor repair itself

**Found by:** An independent attempt to break the checks of rows as they are read.

**How it showed:** A subscriber that was live at 98% of its cap never got ready after a restart. At 96% it did not repair one shard of 10 KB.
At 61%, with a rotted tag name, it refused every read for good.

**Cause:** Every stage stopped at 95% of the cap, though changes may fill all of it. And rows were dropped to make room only when changes had filled the cap, not when all of them were useless.

**Fix:** Only a stage of another version beside served rows leaves that room. A table whose shards are all damaged is dropped if the snapshot has failed to fit beside it.

A host with no room even for a repair takes the next version whole.

**Tried and dropped:** Letting such a stage fill the cap by its old estimate. `SubscriberNightsTest` saw it pass the cap by 2 KB, so it now asks the allocator, and leaves 64 KiB.

**Still open:** A repair stages a whole chunk, with the changes since its snapshot. The finder's script at 96% of 48 MiB held in one run of two.

**Test:** `AdmissionStoriesTest.aHostCloseToItsCap…` and `aHostWhoseWholeTable…`, which fail without the fix.

**Cost:** A repair at the cap may hold up changes while it runs.
