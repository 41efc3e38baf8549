# A far node fetched large writes at one slice a round trip

**Found by** an independent test of recent fixes.

**How it showed.** Behind a link of 100 Mbit/s with a round trip of 150 ms, a subscriber that had missed ten writes of 6 MB needed 55 s. Release 0.2.0 needed 8.6 s.

**Cause.** The fix for [relays that ran out of heap](large-writes-killed-relays.md) made each slice of 192 KiB the answer to a question of its own, asked when the last had come.

**Fix.** A question to the best parent lets the slices flow. The parent cuts the next when the last has left its queue and its budget allows, so it still holds one slice for each child. The child takes each as the answer to a question that it need not send, so deadlines and changes of parent work as before. It stops a flow that it no longer wants.

**Tried and dropped.** Several questions at once were weighed and not built: the parent would hold a slice for each.

**Test.** `LargeWriteTest.aFarChildFetchesLargeWritesAtThePaceOfItsLink`, and `aParentThatFreezesAmidItsSlices…`. `aRelayHoldsNoCopyForEachChild` keeps its limit. The independent script now takes 7.2 s.

**Cost.** A flag and a message on the history plane. What is on its way when a flow is stopped is thrown away.
