# A second reading of the tests that the fixes of stray disks and backlogs changed

A reader who did not write the changes compared e988f30c with 05f643a4, and ran no test.

## Less strict

| Test | What was lost | To mend it |
|---|---|---|
| `builds-match-their-model.py` | It excuses four `window_unknown` refusals for each seed, after one that nobody traced. It also allows more `base_replaced`. Its new rule for left-out rows came with the fix, so it is no longer independent there | Trace that refusal, and have the model predict it |
| `PlantedFaultsNightsTest` | Two plants also take out the new guard. Nothing shows that the storms find either fault alone, or the loss of the guard alone | Plant each alone, or show why it is now harmless |
| `Storm.heal` | It empties stray disks whenever no majority runs, as the new rule needs. But it does not check that the origins asked, so it can hide another stall | Require their message first, as `old-copies/stories.py` does |
| `CounterWindowsTest`'s property test and `behindAnotherJob` | They always give `expired_by`, which no job of 0.4.0 does | Also run without it, and want the exact table or `expiry_unknown` |

## As strict, or stricter

| Test | Verdict |
|---|---|
| `AbandonedHistoryScriptsTest`, `old-copies/stories.py` | Origins that all restart beside a stray disk must now wait, on purpose. That is stricter on loss. The script's change was not run |
| `frozen-origin-of-abandoned-history.py` | Stricter: no origin may exit. It stands for the deleted `oneThatRanOnCatchesUpWithoutARestart` |
| `RaftDriverTest`, `ErasedBacklogTest`, `RolloutTest` | One case of each required the bug. Their successors check more. The first one's is in `AddressesTest` |
| `ExpiringBuildsTest`, the rest of `CounterWindowsTest` | They want a new refusal, and then the same values. The counter with no deadline now needs its snapshot back for that |
| `BookmarksTest`, `LineageTest`, `WriteAndFollowTest`, `SizedNodesNightsTest` | Stricter: expected failures must now pass. The last runs only in a soak, and CI may skip it |
| `TablesTest`, `ReleaseFourNightsTest`, `random_rollouts.py` | Mended, as [the last reading](second-reading-of-builds-and-erasure.md) asked |
| `EveryLateRequestNightsTest`, `TrustNightsTest` with `Traces` | Stricter: more requests, more state and a wider search. A late part of an upload is still delivered once |
| `NamedStandbyTest`, `drop-during-large-write-leaves-its-rows.py` | As strict. One waits for the right table's feature. The other passes over a folder that it cannot list, as when that has gone |
| `known-issues/fixed` | Stricter by three scripts. A sort has broken its comment into single words, which name no script |
| The audit, and the other changed classes | No expectation changed |

## New expected failures

By reading, each fails for the bug that it names.

| Test | Caveat |
|---|---|
| `BesideReleaseThreeNightsTest`'s two | None: only the last assertion satisfies the mark |
| `AbandonedHistoryScriptsTest`, `EpochsTest` | They show the wrong comparison, and no lost record |
| `AddressesTest`, `AdmissionStoriesTest`, `CounterWindowsTest`, `DamagedFilesTest`, `DeadlyBuildTest`, `ReleaseTwoLoadsTest`, `WayBackTest` | A failed setup would satisfy the mark too, but passing cases share most of it |
| `EveryLateRequestNightsTest` | Any exception satisfies it. It writes its own proof, so it would still fail once connectors sent tickets |
| `FullLinkStoriesTest` | A timeout on its slow link would satisfy it too. Its cause may not be that of the real run |

## The guarantees

**One promise is weaker.** A veto halts a rollout only if no earlier process reports under that name. That is the price of a fix, and does not stand in for one. But an honest twin's veto used to count, and the assumption leaves out the 3 s after a crash.
An independent test lost a veto in those seconds for good, as the process then stopped.

The promise for named loads is stronger, and too strong: it fails for loads that were evicted before the upgrade, and between an evicted load and a follower. The changes to typed stamps, Kafka's offsets and shared certificates weaken nothing. The last leaves out that a holder can be heard first by a restarted origin.

## Proofs and attempts

[The list of proofs](../no-fix-is-possible.md) has no new one. Its last table said too soon that nothing was left for stray disks and named loads, and lacked the attempts on 0.3.0. Those rows are corrected, and the other changed ones agree with the tests and the journal.
Its section on two disks of three still gives the rejected argument.

| Bug | Verdict |
|---|---|
| [Old increments after a restore](../bugs/restore-counts-old-increments-in-the-next-window.md) | A real, measured attempt, but only a prototype outside the origin. The proof does not cover Kafka, and a design is left to try |
| [Two spellings of a timestamp](../bugs/feed-and-build-spell-a-timestamp-differently.md) | **Neither.** Four rules were weighed on paper. They show that a fix changes a documented format, which is a cost |
| [A shared certificate](../bugs/second-process-spoke-for-a-subscriber.md) | A real fix in part, and a proof for a host that is away. Neither covers an origin's restart |
| [A stamp with no epochs](../bugs/stamp-across-an-unnoticed-truncation.md) | A real fix in part, and a proof where no connector watched. A watched election was weighed only on paper |
| [A rollback on 0.3.0](../bugs/what-old-releases-did-not-record.md) | Real trials on that release, and a proof until the publishes end. The one command was given up at its first obstacle |
| [A start with frozen origins](../bugs/host-stayed-on-the-version-before.md) | Reproduced in the simulator, and the lasting part is fixed. The wait of 30 s stays, and the real run is unexplained |
| [A full link](../bugs/full-link-deposes-a-healthy-leader.md) | A real but small attempt, with one seed and far slower links than the real run's. No proof |
| [Killed at a switch back](../bugs/former-checkpoint-went-under-writes.md) | A real attempt. It worked, and was dropped for the disk that it took. No proof |
