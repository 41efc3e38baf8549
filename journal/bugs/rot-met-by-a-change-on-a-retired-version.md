# Rot that a change met first was never repaired on a retired version

**Found by** `AdmissionStoriesTest.aHostThatIsLeftOnARetiredVersionRepairsRotFromItsCheckpoint`, after other changes had shifted its timing.

**Cause.** Such a host repairs from its own checkpoint, but did so only while its digest was the agreed one. A change that meets a rotted row is dropped, so the digest then differs, and the shard refused reads for good.

**Fix.** It also repairs once the wrong shards have been located. That repair waits for an agreed digest.
