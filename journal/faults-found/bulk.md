# Faults found in the bulk plane

| Symptom | Found by | Cause | Now held by |
|---|---|---|---|
| The origins sent 1.8 to 2.1 copies a zone, but only with about 100 subscribers to a relay | `rig swarm-sim` | A bound on joiners that wait for the manifest counted children and peers together. The crowd filled it, each gateway refused the other, and both fetched everything before they met again | `SwarmTest.relaysFindEachOtherThoughACrowdIsAlreadyWaiting` |
| A lone latecomer took 10 times the wire bound | Its simulator test | Its one peer had everything at a tenth of the speed. A child asks its parent only for what no peer has, so it never heard that the parent was free. The parent now tells it unasked | `SwarmTest.aLatecomerFillsItsLinkThoughItsOnlyPeerIsSlow` |
| Sealed log took twice as long beside a background table | Its simulator test | Both windows followed their own rate, so serving the urgent one first never took room from the other. A less urgent download now gets one block at a time | `SwarmTest.catchingUpGoesBeforeABackgroundTable` |
| A chunk on a bad sector was never replaced | Reading the code, then a test | The failed read marked the disk broken, the trial write passed, and the chunk came back on offer. It is now read again after the recovery, and forgotten if that fails | `DiskTest.aChunkOnABadSectorIsFetchedAgain` |

`ChaosTest` mixes kills, power losses, pauses, partitions and full, broken, corrupt and wiped disks. It
passed 1,000 seeds (`-Dseeds=1000`) and found nothing more.
