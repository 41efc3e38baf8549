# After 10,000 later loads, a load and a follower saved each other's lines

- **Found by** an independent test of [the fix for evicted loads](forgotten-named-load-counted-twice.md).
- **How it showed:** Lines counted twice, with no question, when an old load's file was followed, a followed file was loaded, or a follower got another `--name`.
- **Cause:** The pointers from a file to its load or follower were evicted like finished loads, and left no hash. A new follower never looked at the hashes.
- **Fix:** Under `strict-rules`, eviction passes over the pointers to followers, and the pointer to a load leaves a hash. A new follower looks for the hashes of its path and name, and asks.
- **Test:** `BookmarksTest.loadsDoNotPushOutThePointerToAFollower`, `EvictedLoadsTest.aFollowerAsksAboutThePathAndTheNameOfAnEvictedLoad`.
- **Cost:** Up to three more requests when a follower begins. If each load has its own path, the hashes begin to overflow after one million loads, not two.
- **Still open:** Past 10,000 pointers to followers, of which a start writes up to four, the oldest is evicted as before, so that loads keep their room. `BookmarksTest` has the case that is expected to fail. Left to try: a hash of those too, or pointers that a running follower renews.
- **Dropped,** on paper: a separate cap for those pointers. A restored cluster holds the feature back, and would evict all that exceed the shared cap.
