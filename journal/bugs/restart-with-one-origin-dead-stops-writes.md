# With one of three origins dead, restarting a second stops writes

**Found by** design; the manual has always said so. **It is open, and has no safe fix.**

**How it shows.** A is dead, B restarts, and no write is saved until A answers or B is given `--start-without A`.

**Cause.** A member that starts must hear from someone in each majority that it was in.

**Why no fix is safe.** Take two runs. In both, C is cut off at entry 10 and A then dies.

1. Nothing more was saved. B restarts on its own disk, which ends at entry 10.
2. A and B saved entry 11. B restarts on a copy of its disk from entry 10.

B and C have the same bytes and hear the same messages in both runs, so they do the same. If they go on in the first, they lose an acknowledged write in the second, and the
product promises to survive one old disk. A note of a clean stop, or the high-water mark, is on the disk, and is copied with it.

**Tried and dropped,** on paper. If C had heard B's last process to its end, it could vouch for B's length. But A and B can commit after the last message that C got, unless each commit waits for C, and then
one dead origin stops writes. A counter that cannot go back, such as a TPM's, would do, and is not to be had on every machine.

**Test.** `SafeStartScriptsTest.withOneOfThreeDeadASecondRestartsAndWritesGoOn` is expected to fail. `startingWithoutTheHolderLosesTheWriteAsDocumented` plays the second run.

**Cost.** Five origins go on through one death and one restart.
