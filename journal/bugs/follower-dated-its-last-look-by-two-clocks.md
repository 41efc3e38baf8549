# A follower dated its last look by two clocks

**Found by** `LayoutsTest.aFileBesideALinksNewTargetIsOldOnlyIfItWasRotatedBefore`, which failed once on a busy machine.

**Cause.** The time of the last look was worked out from the wall clock and the time elapsed. The test stops the second, so a pause of 20 ms made a new rotation look old. A step of the wall clock would do the same.

**Fix.** Each look notes the wall clock. The test is unchanged.
