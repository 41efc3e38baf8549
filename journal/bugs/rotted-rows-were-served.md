# Rotted memory was served until the scrub came by

**Found by.** The manual's own caveats.

**How it showed.** In the simulator, a byte of a row was flipped, and the next read returned the wrong tag. Rot in a slot's hash or in a tag name hid a row or a tag.

**Cause.** Only a block's header had a check. The rest was covered by the shard's digest, which no read can afford.

**Fix.** Each image and page has a 63-bit checksum (`Seal`), which every lookup checks, also the writer's, so a change cannot seal rot in. A search checks the header behind
each slot that it passes, slots are stored under a mask so that zeros are not empty ones, with their address mixed into their hash. Names are checked against their hashes as they are
looked up or spelled out. A read that meets damage is refused, and has the shard scrubbed at once. A delta that meets it is dropped until the table is repaired.

**Tried and dropped.** Spoiling the seal of each freed image: in a run of 40,000 rounds, an address rotted into that of an older image of its row which had not been freed, and that was served.
Only weighed: 16 spare bits of the header would have cost no memory, but would miss one fault in 65,536.

**Not covered.** Faults in the JVM's own objects or in the processor, and rot between a lookup and the read of its tags.

**Test.** `BlindSpotStoriesTest.aRottedRowIsNeverServed` has lost its mark. `RotTest.anyRottedByte…` now requires each read to be right or refused, and failed before.
`DictionaryTest.rotInTheDictionary…` requires the same, and `RotTest.aZeroedSlot…` covers zeros.
`SubscriberStoriesTest.rotUnderADelta…` required a whole snapshot, and now requires the repair of one shard. `aDeltaThatLeadsToOtherRows…` covers the fall back to a snapshot.

**Cost.** 8 bytes a row. Each lookup hashes its row, and each slot that it passes costs a cache miss. Reading a whole row hashes its names. [Measured](../cost-of-the-fixes.md), a match is 19% slower, or 39% with Zipf keys.
