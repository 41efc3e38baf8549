# A healthy standby refused every direct write

**Found by** an independent test of the fix that [holds direct writes behind the copy](direct-write-overtook-the-copy.md), which caused both cases.

**How it showed.** At a round trip of 200 ms to the primary, every try got 429 `copy_behind`. So did every try at a standby of a standby, once a feed of the first primary had stopped proving.

**Cause.** A write needs a whole round that began after it came, a round is about ten requests, and each retry began a new wait of 2 s.
In the chain, the follower took the middle cluster's `lag_ms` for how far its copy was behind, though that covers the first cluster's feeds too.

**Fix.** The leader remembers when a write first came, by its claim and changes, for as long as it is retried within 10 s (`FirstArrivals`). Other changes under the same number wait anew.
`GET /v1/following` gives the lag of the copy alone. A middle cluster of release 0.2.0 cannot say that, so behind one the feed's lag still counts.

**Tried and dropped**, on paper. A longer wait or a shorter round only moves the distance at which writes stop.

**Test.** `OvertakeTest.aRetryKeepsItsTurn…` and `aStandbyOfAStandbyDoesNotWait…` failed before. The finder's two scripts were broken and hold. At 200 ms a write takes about 2 s, and at 400 ms two or three tries.

**Cost.** A write is ordered from its first try, so one that the primary saves between two tries can come after it. A new leader starts the wait again.
