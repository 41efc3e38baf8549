# A second reading of all changed tests

Someone who wrote none of the changes read every removed or changed line of the tests and the audit from 008da9b0 to c4e8b584, and of the simulator's `Reader`.
This page adds to the verdicts on the other pages here. New tests were read only where this page names them. A verdict rests on reading unless it names a run.

## Weakened, and restored

| Test | What had changed | Now |
|---|---|---|
| `StormTest`, after healing. Not listed | Every seed got five minutes to find a leader, with members restarted meanwhile, before its 30 s for progress began | Seeds that change no members have just the 30 s again. The class passes with 1,500 fresh seeds, and so do the 8,000 such seeds from 1,000 to 12,999. Those that change members are new, and keep the five minutes |
| `RegionsTest.anUnluckyLaneDoesNotHoldUpAnOrigin` | Seed 1161 gave way to 600 | Both run. 1161 must keep the same limit, and does. The subscribers' half of that bug still has no witness |

## Listed elsewhere

| Test | Verdict |
|---|---|
| `aFollowerTakesTheVariableOnly…` | As strict. All six assertions stay. The old setup had one real file saved twice, which is the fault that was mended |
| `LateCopiesTest.norIsAShorterOrLongerTry…`, in a0e67290 | Stricter. One more try must be refused, and a mended one must still be saved with no new attempt |
| The planted fault that 5e427d80 dropped | No loss against 0.3.0, which had no such rule. Planted by hand in `Answers.newestMembers`, it fails two tests of `MembersScriptsTest`: `anOldDiskWhosePeersAreAllGone…` and `aDiskFromWhenItWasAlone…`. Both fail by stalling. Only the Spin model shows the lost commit, and CI does not run it |
| `StormTest`, with members | The invariants are as strict: with fixed members each majority is the same count. The number of seeds is the same, so a third fewer runs have fixed members |
| `ServedTest`, `LostVetoTest`, `AdoptionTest` and `WriterTest`, in [histories](histories.md) | As strict, or stricter |
| `BlindSpotStoriesTest.awayWhileTheOriginsWentBack…` | Looser by the batches of the lost history that were on their way. Catching up with the new history still fails, and the host must now ask for `adopt` |
| `SubscriberReloadTest.itGoesBackToNoEarlierVersion…` | As strict. It looks only once, right after the publish, for a table that changed unasked. `LostVersionStoriesTest` watches for longer |

## Not listed

| Test | Change | Verdict |
|---|---|---|
| `WriteResumeTest`, the followed file that an editor replaces | It must ask, and go on with `--resume` | The same counts. It is the change that [write](write.md) lists for `TailTest` |
| `OldFilesTest`, two stories of a file that was left behind | One answer is needed after the file is put back. One no longer requires the message to say what to name the file | As strict on the lines saved. Weaker on that advice |
| `aSmallFileThatIsWrittenSeveralTimesAtOnce…` | Every run must exit with 0 | Stricter |
| `AdmissionTest.startRestore` | The cursors are no longer encoded by themselves | As strict: they still pass through an entry's bytes |
| `random_rollouts.py`, which is new | Its last rollback names the live version, so that no veto withdraws the final build | The random faults and the checks are the same |
| Tests that only lost `@ExpectedToFail` | They must pass | Stricter |

The rest follow new names, signatures, encodings and wording.

# From e9b48c07 on

Another reader, who wrote none of the changes, read every removed or changed line of the tests, the audit, and the rig's faults, checks and simulator, through f1dbef32.
Nothing under `known-issues/` changed. These verdicts rest on reading, except for `WorkloadTest`.

## Eased

| Test | What had changed | Now |
|---|---|---|
| `rig faults` with namespaces. Not listed | After runs had failed, each node and command got a session of its own, so that no other process could starve its loads. `publish` also got other JVM flags | Undone. That is `--fair-shares`, which only the new soak implies. The runs that had it [say so](../faults-found/rig.md) |
| The audit's `never_back` | Excused any attached reader that left a halted version | Only under a new agent, and a plant guards that. It is still looser than at e9b48c07, by the case that the [design chose](../shared-file.md). The guarantees now state it |
| `SlowRelayTest.atTwiceTheCost…` | It failed at 259 ms, and a draft raised its limit from 250 to 424 | The draft was withdrawn, and the limit stands. The cause was in the product: children that came together pinged together |
| `AgentNightsTest`, the file's size | It was tightened to a fifth, and then short runs got their 10 MiB back, as one had nearly failed | Left so. That is the limit of e9b48c07, so CI does not hold killed agents to a fifth |
| The `watched` scenarios | After finds, they excuse an agent's refusals at its cap and after it ran out of heap | Left so, and in the manual. The promise was narrowed, and the product not mended. No older scenario has those faults |
| The scenario `watched-regions` | Deleted | Left so. It was new, and had never been run |

## As strict

| Test | Verdict |
|---|---|
| `rig faults` no longer [nices its commands](niced-pipeline.md) | A fair replacement, though it changes timing. The old test starved its own client before that had asked for anything. The nodes now have less processor, and the same limits |
| `rig faults --changed-only` | The default has whole builds again, as in 0.3.0. Small builds meet these faults only with the flag |
| `rig faults --soak` | Its thinner traffic, short log and spared nodes apply to no other run. Other runs make the same random draws |
| The [two checks](soak.md) of a reused name and of a watcher | As strict. The first waits for what the manual calls ready. The second compares more keys |
| `LogTail` waits 30 s for a call, not 5 s | As strict. No check rests on that wait: it always asked again, and an unread log fails the run within the same limit |
| `SicknessTest` has four seeds for one | Stricter for a fix. As it is expected to fail, it now takes any one of the four to show the fault |
| `WorkloadTest` | The old form wanted one tag in a small row. They have three, so it could not pass. Its replacement checked only the mean size, and each row's size and tags are now checked again |
| `AgentNightsTest`, otherwise | Stricter: its former load and limits are back, with waves and a second story |
| The simulator's reader | Stricter: it passes over a table without a log id only while the host is unready |
| The audit of tables, otherwise | Stricter, by five checks and a later time for a watch's staleness. Its other excuses need faults that no older scenario has. `tables-hosts` has the same outages |
| `rig harder` | Its waits run side by side, each with the same limit. A thinned trace can only lengthen a delay |
| `CheckpointByCostTest`, `RetentionTest` | Each states a new rule as exactly as the old. Neither is a fault test |
| `ThreeRegionsTest`, `CodebookTest`, `KafkaIngestTest`, `AttachTest`, `LoadingOriginNightsTest` | The same limits and assertions, after a refactoring or a mended set-up |

## The product

The same reader went through the product's changes since 2385873c for lost data, wrong answers, understated staleness, erased rows that return, and hangs.

Two faults were found and mended.

`restore --erasures` had learned to accept a backup in which nothing was erased yet. It then did so even beside a backup that has its own list,
which proves the other to be older or of another log. Whoever gave the wrong folder was no longer told, and later erasures were not applied. `NamedTablesRecoveryTest` failed without the fix.

The other was older, and came from 21 fresh seeds of the simulator. `rig sim --seed 881002 --attached --erasure --expiry --chains --watch --rollouts` left erased rows on a subscriber's disk.
A full disk had cut short the first write to a new segment. A segment is listed only once it holds a whole batch, so no trim saw this one, and as it was still open it was no stray either.
A trim now deletes such a segment too. The same seed then passed, and `SegmentsTest` failed without the fix.

These suspicions came to nothing:

| Suspicion | Why not |
|---|---|
| A patched bucket gives damage a new checksum | Only a bucket that has just been checked is sealed again. The rest keep their checksums |
| A view in C that is not copied again keeps an old staleness | Every published state has a new step |
| An origin serves the version that it loaded before Raft had caught up | Nothing sees that table until the control state wants an equal chain of hashes. Its replay checks the log's chain |
| A path of deltas skips an empty one that is no rollback's | Such a delta changes no row, and the stage must still meet an agreed digest |
| Writing a file out in steps swallows the disk's error | It uses a descriptor of its own, and the sync still follows |
| A request for a vote that comes twice is answered before the disk has the vote, or counted twice | Votes leave only after the sync, and are kept by name |
| `write` sends a piece after one that failed | Each send first waits for the last, and throws its failure |
| A stage waits for attached views for ever | Each poll raises the floor by the clock alone |
