# `awaitPosition` compared positions of two logs

**Found by.** An independent test that followed the manual.

**How it showed.** Between `restore` and `adopt` a write got position 1 of the new log. The subscriber stood at 20 of the old one, so the wait returned and the read lacked the write.

**Cause.** A position was compared without its history.

**Fix.** The wait also needs a tick of the served history from at most 500 ms before the call. Testing only for a known other log would miss the time before the subscriber has met the new origins.

**Test.** `HostCodeTest.aPositionIsNotVouchedFor…`. The independent script failed on 0.2.0.

**Cost.** A subscriber that is cut off times out, even for a position that it has.

**Still open.** So does one that lags for longer than the timeout: `HostCodeTest.aLaggingHostVouches…` is expected to fail. The caller's number may be of a log that began after the host's last tick,
and all that the host knows is the same in both cases. Only weighed: to ask the origins for their log id, or to go by the newest tick that has been heard. Origins that come back from old copies keep
their id, so either could vouch for a write that views lack. A safe fix needs the write's chain from the caller, which is a new interface.
