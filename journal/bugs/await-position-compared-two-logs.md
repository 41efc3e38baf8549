# `awaitPosition` compared positions of two logs

**Found by.** An independent test that followed the manual.

**How it showed.** Between `restore` and `adopt` a write got position 1 of the new log. The subscriber stood at 20 of the old one, so the wait returned and the read lacked the write.

**Cause.** A position was compared without its history.

**Fix.** The wait also needs a tick of the served history from at most 500 ms before the call. Testing only for a known other log would miss the time before the subscriber has met the new origins.

**Test.** `HostCodeTest.aPositionIsNotVouchedFor…`. The independent script failed on 0.2.0.

**Cost.** A subscriber that is cut off times out, even for a position that it has.
