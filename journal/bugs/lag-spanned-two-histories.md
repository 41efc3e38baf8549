# A forked subscriber's lag was reckoned across two histories

**Found by:** An independent test of the embedded subscriber, once.

**How it showed:** After the origins came back from old copies, a subscriber that awaited `adopt` had a `lag` of at most 5,946.

**Cause:** `Census` left the lag out only for another log id. Old copies keep the id.

**Fix:** It uses the test that `adopt` uses, which also counts a node that reports while it is cut off.

**Test:** `FleetStatusTest.aSubscriberThatMayHaveAnotherHistoryOfThisLogHasNoLag`.

**Cost:** A node whose last report said `cut_off` shows no lag until its next one.
