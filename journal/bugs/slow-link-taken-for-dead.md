# A very slow link was taken for dead

**Found by** reading the limits of catch-up.

**How it showed.** An answer that took over 10 s to arrive failed and was asked for again, so a node on such a link never caught up.

**Cause.** The limits of 10, 15 and 60 s counted from the question, and a link told of whole frames only.

**Fix.** A link tells of each part of a frame, and the limits count from the last. The sender does not close a link whose queue is moving.

**Test.** `OriginLogTest.aCopyOverAVerySlowLinkIsNotTimedOut`. With the fix taken out, it fails.

**Cost.** None. A link that is slower than the stream itself still cannot keep up.
