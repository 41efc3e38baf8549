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
