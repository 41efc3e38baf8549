# Seven known issues that became assumptions

**The problem.** Seven rows of the known issues said that no fix exists. Each proof showed two situations that look the same to Tidemark, of which one is right.
Such a proof holds only for the evidence that it considered. So each was searched once more for evidence that refuses no right input.

One search found some. The other options below were weighed on paper, and none was built or measured.

## A stamp that is a little off, or a lost last part

| Evidence | Verdict |
|---|---|
| The list of files in `_SUCCESS`, which Hadoop's S3A and manifest committers write | **Built.** Object stores keep no `.crc` files, so this is the only trace there. It counts only if every part that is present is on the list, so renamed and merged parts pass. A list that the committer cut short shows nothing. Whoever deletes empty parts needs `--force=parts`, as with `.crc` files. `LostPartsTest.aCommittersSummary…` failed before. Its summaries are written by the test; no real committer was run |
| Databricks' `_committed_*` files | Not built. Several commits' lists must be netted against each other, and no sample was at hand to check that against |
| Requiring `_stamp.json` with `rows` | Refuses every job that follows the manual of 0.3.0, and a job can still count after the part was lost |
| The files' times, against when the stamped change was saved | Catches only a stamp from after the job's end, and refuses right builds whenever two clocks differ |
| Keys that vanish in one hash bucket, as a lost partition's do | Needs the engine's hash and the job's partitioning. A job that samples by that hash looks the same |

What is left: a stamp one increment late is a job that takes 1 off that counter, and seven parts of eight are a job that wrote seven.

## A stamp without leader epochs, across records that Kafka lost

| Evidence | Verdict |
|---|---|
| Requiring epochs once the partition's leader has changed | Every restart of a broker changes leaders, so it refuses a right build after each rolling restart |
| The same, only for topics with `unclean.leader.election.enable` | Still refuses right builds there. An operator can also force an unclean election with the setting off |
| Asking Kafka whether an election was unclean | The clients' API has the epochs and their ends, which are the same after both kinds |
| Comparing the build with the records at the stamp | The seam audit does, and refuses when it can tell. A job may correct any tag |

## A caller that names no cluster

| Evidence | Verdict |
|---|---|
| A writer's number above 1, or a source's offset above 0, that the cluster does not know | Refused already, with 409. Only a sender's first write passes |
| Pinning the log id on the caller's disk at first use | A job in a new container has no pin, and a cluster that is created anew on purpose would be refused |
| Requiring `Tidemark-Log` | Refuses every caller of 0.3.0 |
| The `Host` header | It names the address that has passed on |

## A machine that was paused with its clocks

| Evidence | Verdict |
|---|---|
| The hardware clock, or the hypervisor's through `/dev/ptp` | Either may run through a pause. But the promise is about the first read after it, so every read would make a system call. The container in which this was written has neither device |
| Steal time, or a flag from the hypervisor | The same cost, and not every hypervisor counts a pause |
| A round trip for each read | A host that is cut off must still answer |

## A disk that missed a rollback and then works again

| Evidence | Verdict |
|---|---|
| A mark of a clean stop | Its absence is also every crash, and crashed hosts must serve through an outage of the origins |
| A second note, in shared memory or on another disk | A disk is as a rule mended by a reboot or a new container, which loses shared memory |
| Asking peers | A peer that answers is a source, and then there is no fault |

A host that was simply down during the rollback is in the same state, and serving is right for it.

## A change that does not fit a later version

| Evidence | Verdict |
|---|---|
| Checking a build against the changes logged so far | Done already, up to the position to which it is rolled forward |
| Also checking writes against a version that is rolling out | Refuses writes that are right in the live version, for a build that may yet be halted. It leaves the time between the roll forward and the commit |

The outcome is defined, the same on every host, and counted.

## Subscribers that share a certificate

| Evidence | Verdict |
|---|---|
| Two processes under one name | Reported already. Refusing the second would refuse a host that restarts before its old connection has timed out |
| Tying a name to its first address | Pods change addresses, and hosts behind one gateway share one |
| A key that each host draws and keeps in its folder | An emptied folder must be let back in under its name |

None would prevent the harm, as any subscriber may halt a rollout with a veto under its own name.
