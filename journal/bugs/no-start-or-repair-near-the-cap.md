# A subscriber near its cap could neither start nor repair itself

**Found by:** An independent attempt to break the checks of rows as they are read.

**How it showed:** A subscriber that was live at 98% of its cap never got ready after a restart. At 96% it did not repair one shard of 10 KB.
At 61%, with a rotted tag name, it refused every read for good.

**Cause:** Every stage stopped at 95% of the cap, though changes may fill all of it. And rows were dropped to make room only when changes had filled the cap, not when all of them were useless.

**Fix:** Only a stage of another version beside served rows leaves that room. A table whose shards are all damaged is dropped if the snapshot has failed to fit beside it.

A repair stages only its own shards. It used to stage their whole chunk, with every row that had changed since the snapshot, and the finder's script at 96% of 48 MiB held in one run of two. It now held in six of six.

A host with no room even for a repair takes the next version whole.

**Tried and dropped:** Letting such a stage fill the cap by its old estimate. `SubscriberNightsTest` saw it pass the cap by 2 KB, so it now asks the allocator, and leaves 64 KiB.

**Still open:** With the cap filled to the last page, the repair of one small shard still failed for want of 4 KiB. `aHostThatHasFilledItsCapRepairsRot` is expected to fail.
Freeing the rotted shard first gives cells of other sizes, in pages that stay resident, and gives up the kept digest that checks the repair. Reloading the whole table refuses every read, and may not get back to a position that filled the cap. Neither was built.

**Test:** `AdmissionStoriesTest.aHostCloseToItsCap…`, `aRepairNeedsRoomOnly…` and `aHostWhoseWholeTable…`, which fail without the fix.

**Cost:** A repair at the cap may hold up changes while it runs.
