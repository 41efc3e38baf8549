# The log by group

A host that held a tenth of a table received all of its changes: 840 KB/s for the harder target's host, so a relay could feed only 50 of them.
Builds and replays decoded every change to use a few. Now a batch's chain covers a hash tree of the 64 groups, a host is sent only its own changes with a proof, and any reader takes some groups without decoding the rest.
[Formats](../docs/internals/formats.md#batches-and-excerpts) has the layout.

## Why a proof

A prototype sent excerpts without one. Behind a relay that dropped changes, hosts gave 11 wrong reads before the digests noticed, and their repairs then replayed the same wrong log.
With the proof, the chain caught all 58,119 excerpts that lacked a change. Cutting whole batches at the host saved no bytes, and 0.2% of a core.

## The layout

| Question | Chosen | The others |
|---|---|---|
| How is a group found? | Changes stay in log order. A reader steps over them by their lengths, and hashes each key | Sorting by group needs each change's place stored, and an index by group its group: about a byte a change for everyone. Either still has to decompress the whole batch. Compressing each group apart loses, as a batch has two or three changes for each |
| What proves the rest? | A binary tree | A sum of the groups' hashes needs one number, but a relay that took one of the host's groups for another's would pass. A running chain for each group would let one proof cover a whole frame, but no batch could then be checked by itself |
| How wide is a node? | Four bytes, and empty subtrees are left out | The prototype's eight. A coded frame was already checked by four bytes of the chain. A whole batch's changes are under two such hashes |
| Who pays for writers and offsets? | They are in an *outline*, of which a host gets a hash of four bytes | In each leaf, which would send every host the names. Table servers need them to build, so they can ask for the outline, and the same chain proves it |
| Any set of groups, or a range? | Any set | The proof's walk is no longer, and an excerpt can be cut again to the same bytes as from the whole. Stand-ins need that, as a voucher covers exact bytes |
| Old batches? | They stay as they are, and travel whole. A reader converts one in memory | A second quick parser would serve only the 48 hours after an upgrade |

The chain is the same on every origin, as a batch is what one Raft entry saved. How frames and fragments carry it plays no part.

## What small batches cost

Every batch reaches every host, with its proof, even if it has nothing for that host. These are bytes for each change of the whole log, on the rig's workload, in coded frames of 320 changes.
The slice has 6 groups and 7.5% of the changes, so its floor is 3.1.

| Changes in a batch | 0.4.1 | Whole | Whole, with a writer's name | The slice | Its proofs and heads, for each batch |
|---|---|---|---|---|---|
| 1 | 42.7 | 42.6 | 43.1 | 15.7 | 13 |
| 2 | 42.3 | 42.6 | 42.9 | 11.5 | 17 |
| 8 | 41.9 | 41.8 | 42.2 | 6.9 | 30 |
| 32 | 45.8 | 46.1 | 46.6 | 4.8 | 54 |
| 160 | 41.9 | 41.9 | 42.0 | 3.9 | |

So whole batches pay nothing for the tree, and half a byte at most for the name. A slice pays up to five times its floor when each change is committed alone.
That is one reason why [commits are paced](pace-of-commits.md) unless a host asks for quick frames.

## The harder target's host

[Benchmarks](../docs/benchmarks.md#a-host-of-slices) has later runs. With `caps` sliced, the stream fell from 846 KB/s to 111, and with `caps` whole from 844 to 202. The targets are 100 and 200.
The runs also had this release's shared frames and paced commits. By the table above, excerpts alone cut the large table's bytes to between a ninth and an eleventh.

**What stands in the way.** By that table, a slice's own changes and proofs come to 78 to 96 KB/s at 20,000 changes a second. The rest is ticks, frames and TLS for ten tables, and was not broken down.
Reaching 100 takes longer frames, or fewer bytes a change, and [the field code](field-code.md) did not give those.

**Hosts to a relay.** 400 took 332 and 336 Mbit/s, and had a quiet table's change within 124 and 152 ms. In a third run the relay sent 550 Mbit/s, and the crowd lost a link or left it. The script does not say which, and the cause was not traced.
A first crowd, with the product's follower for all ten tables, did not finish in two minutes on 32 cores, with either release.

**The processor is not measured.** `harder_host.py` adds up the threads that are alive, to leave the compilers out, so a thread that ends takes its time with it. One reading was negative.
That error only lowers a reading, and the host with `caps` sliced read 14 to 18% of a core, against 18 to 26 for 0.4.1. So a process under a minute old is well over the target of 5%. The prototype, compiled early, took 6.6 to 10.
To measure it, take the process's total less its compilers, with `-XX:-UseDynamicNumberOfCompilerThreads`, after ten minutes.

**Reading by group** still decompresses the whole batch. On a busy machine, at 160 changes a batch, indexing took 327 ns a change, decoding all 466, and 0.4.1's decoding 391. A host read its tenth in 49 ns for each change of the log.
So a reader of whole batches pays about a fifth more than before. That cost has not been profiled.

## Left undone

- **Small batches are sent as history uncompressed.** With one change in each, that is 127 bytes a change, against 42 at 160. The stored log [now compresses them together](cost-of-a-change.md#each-step).
- **A write that comes before a new cluster is ready** can be saved before `release-5`. The feature then waits as in an upgrade, and until then the log names no writers.
- Sliced stand-ins have run only in the simulator. The faulty relay has [run on real processes](features-together.md) too.

## What meets it

| Matter | What was done |
|---|---|
| A large write | A worker cuts it, and it then goes in fragments of the excerpt. The prototype sent it whole, which for 16 MB and 400 hosts is 22 s of a gigabit |
| Sealed log | Each slice has its own stretches. Sealing whole ones would have left a cold host paying for the whole table |
| No relay left | A stand-in must have the asker's groups. A slice with no member among those that an origin feeds would have starved, so its first asker is fed however full the link is |
| Another slice after a restart | Each file of the log has its selection in its name, so no marker can be out of step with the data. The first version named every file so, which would have hidden the log from 0.4.1 after a downgrade. Files of whole batches now keep their old names |
| A relay's own rot | A batch that fails its chain there goes whole, so that the child refuses it and moves, as before |
| A standby | It first gave a copied change the name of its `follow`. A test that compares the two logs failed, rightly: a revert after a failover needs the first name. Copies now carry it |

## Tests

`ExcerptTest` cuts random batches by random groups, and drops, repeats, swaps, redates and damages what they hold. `ExcerptStreamTest` does so from a relay in the simulator, live and as history, and restarts hosts with other slices.
`SlicedStandInsTest` takes every relay away. `.ci/check-upgrade` rolls a loaded cluster of 0.4.1 with a host of a slice, and restarts that on a log of both kinds.

On real processes, three hosts were killed at random for 75 s under increments, deadlines, erasures and large writes, and came back with other slices or empty disks. At four points their dumps matched the origin's export.
A whole and a sliced host were also taken back to 0.4.1 before the feature was enabled, and matched it too.
