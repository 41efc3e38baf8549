# `write --follow` saved an old file again once it was unpacked beside itself

**Found by** an independent test of [the fix for two series of numbers](follower-misread-a-change-of-compression.md).

**How it showed.** After `zcat feed.jsonl.7.gz > feed.jsonl.7`, that day counted twice.

**Cause.** Two files had one number, so times gave the order, and the unpacked one was the latest.

**Fix.** A later plain file is passed over if it holds the start of a packed one and those lines are varied, or all of it under the same date (`UnpackedCopies`). With any other such file the follower asks.

**Tried and dropped.** Comparing only with its namesake: the tester's script showed that the next rotation moves that on.

**Test.** `OldFilesTest.anOldFileThatIsUnpackedBesideItself…`. Its four cases failed before.

**Cost.** While a plain file shares its number with a packed one, it is compared once with each earlier packed file.
