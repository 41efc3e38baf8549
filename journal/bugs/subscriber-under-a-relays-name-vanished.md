# A subscriber under a relay's name left the count without a word

**Found by** an independent test of the ports and of `check`.

**How it showed.** Both were named after their host. `check` stayed OK, even when the subscriber froze.

**Cause.** Reports of the lower role were dropped.

**Fix.** They still count for nothing, but the last is kept, and the clash is a problem of the name's holder until the other leaves or has been silent for 10 minutes.

**Test.** `FleetStatusTest.aSubscriberThatLosesItsName…`.

**Cost.** None.
