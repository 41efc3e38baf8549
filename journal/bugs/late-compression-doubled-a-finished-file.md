# `write --follow` saved a finished file again once it was compressed late

**Found by** an independent test's random rotations, run again after other fixes.

**How it showed.** The numbers of rotated files rose, and each was compressed one rotation later, with a new time. A story of 12 lines saved 18, and then asked.

**Cause.** A finished file was sought only before the current one, by falling numbers or by time. It came after it in both orders, and so passed for a newer file.

**Fix.** While nothing shows which way the numbers count, it is also sought among all compressed files, if the current one is rotated and still plain.

**Test.** `TailTest.soAreThoseThatAreCompressedLate…`.

**Cost.** Those files' first lines are unpacked.
