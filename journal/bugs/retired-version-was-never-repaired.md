# Rot was never repaired on a host that stayed on a retired version

**Found by:** An independent test, by reading.

**How it showed:** In the simulator, a host vetoed the live version and kept its own. One byte rotted, and it was still `diverged`
and refusing that shard 90 s later.

**Cause:** A repair reads the origins' snapshot of the served version, and they keep none of a retired one.

**Fix:** With no snapshot that it may load, the host repairs the shards from its own checkpoint and the log since. The result must
have the digest that the table has kept.

**Test:** `AdmissionStoriesTest.aHostThatIsLeftOnARetiredVersionRepairsRotFromItsCheckpoint`.

**Cost:** None. A host with no checkpoint of that version still refuses those shards until a version that it accepts comes.

**Still open:** `AdmissionStoriesTest.aHostOnARetiredVersionRepairsRotThough…` shows that with a broken disk, and is expected to fail. No copy of those rows is then left to repair from, and the host refuses them.
Not tried: in the minutes between a delta and its checkpoint, the older checkpoint and the delta could serve, as they do for a restart.
