# A hung disk still blocked a reload, unless the failed life was in a call to it

**Found by:** An independent test of the first fix, in `hung-disk-blocked-a-reload.md`.

**How it showed:** The disk was frozen in a pause between writes, and the heap then ran out. The host stayed at `reloading after ...; starting` until the disk thawed.

**Cause:** The disk was withheld only while an old life's workers had not ended. Otherwise the new life got the real disk, and waited for it with no limit.

**Fix:** A new life's calls go through a `TimedDisk`. If one takes 15 s before that life is shown, the life is ended like a failed one, and the next starts with the disk withheld until the call returns.

**Tried and dropped:** Probing the disk before the start was weighed. It misses a disk that hangs just after the probe.

**Test:** `SubscriberReloadTest.soDoesOneThatOnlyTheNewLifeCalls`.

**Cost:** One call of over 15 s makes a reload start again, from the network. The limit doubles each time within one reload, so that a slow disk cannot keep it from ending. The doubling has no test.
