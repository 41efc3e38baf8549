# Rot was never repaired on a host that stayed on a retired version

**Found by:** An independent test, by reading.

**How it showed:** In the simulator, a host vetoed the live version and kept its own. One byte rotted, and it was still `diverged`
and refusing that shard 90 s later.

**Cause:** A repair reads the origins' snapshot of the served version, and they keep none of a retired one.

**Fix:** With no snapshot that it may load, the host repairs the shards from its own checkpoint and the log since. The checkpoint's chunks and the log's chain are checked.
The origins state no digest for that version, so none is required of the result.

**Test:** `AdmissionStoriesTest.aHostThatIsLeftOnARetiredVersionRepairsRotFromItsCheckpoint`.

**Later:** The origins do keep a retired version's snapshot, for rollbacks, though no catalog offers it. A host now remembers the last that was offered of its version, and repairs from that if it has no checkpoint. `AdmissionStoriesTest.aHostOnARetiredVersionRepairsRotThough…` shows it with a broken disk.
The file `served` notes the snapshot that was offered at the switch, in an optional field, so a restart keeps that knowledge: `AdmissionStoriesTest.rotThatComesAfterSuchARestartIsRepairedToo`.

**Still open:** Once that snapshot has aged out too, a host whose disk took no checkpoint knows no copy of those rows, and refuses them. `soIsRotOnAVersionWhoseSnapshotTheOriginsHaveDropped` is expected to fail.

**Tried and dropped:** Between a delta and its checkpoint, repairing from the older checkpoint, with each delta replayed as changes at its position. It took about 160 lines.
That is a second way to apply a delta, so its result had to match the digest that the table has kept. In the simulator, under writes, it repaired seven rotted rows, and was refused for good at the eighth.
With the comparison taken out it repaired 15 and no read was wrong, so it seems that the kept digest was lost, as when a change meets a rotted row. But nothing would then check that second way.
It also could not use a checkpoint that is later than the delta's position. A restart rebuilds the version by the usual way, which `onARetiredVersionARestartMendsRot…` now shows.
