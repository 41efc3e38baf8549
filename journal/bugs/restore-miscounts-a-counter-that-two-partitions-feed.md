# A restore miscounts a counter that two partitions feed (open)

**Found by** the model of resent increments, and shown on real processes by an independent test of restores.

**How it shows.** A counter with a `ttl` was 1, and is 6 after a restore, if the second partition resends first. It is right again one window later.

**Cause.** A window begins with whichever increment is saved first, and partitions resend at their own pace.

**No rule is exact.** One partition has 1 at second 0 and 1 at second 42, another has 5 at second 36, and the `ttl` is 40 s. If the first partition's connector was 36 s behind, the lost log ended at 7, and otherwise at 1.
Both runs leave the same backup and the same records. To refuse both would lose the increments for good, as no sender can ever supply the order. A subscriber has it, and `adopt` does refuse to give that up unasked.

**Tried: resending in the order of `made`.** These are the wrong counters of 900 in the model, with three partitions, on the real ledger and checks:

| The order of the resent records | The lost log had no lag | Up to 1 s | Up to 30 s |
|---|---|---|---|
| Each partition at its own pace, as now | 610 | 610 | 619 |
| By `made` | 0 | 2 | 46 |
| By the minute of `made` | 9 | 11 | 51 |
| By `made`, but one partition has its own connector, half an hour behind | 454 | 454 | 470 |

So the order would mend nearly all of it, but only if it held across all senders. It was not built:

| Where | Why not |
|---|---|
| In the connector | It orders only its own partitions, which is the last row |
| At the leader, which holds back a source that is ahead | One connector that is down stops all others, and their erasures, when a recovery needs them most. It needs a way to go on without one |
| At the leader, which counts again when an older increment comes | It must keep every increment since the backup: 1.7 billion for a day at 20,000 a second. The result is a `set_tags`, which is wrong on any other version |

The second is the one to try next.

**Test.** `ResentIncrementsTest.twoLostLogsWithTheSameRecordsCanHaveCountedDifferently`. `aCounterThatTwoPartitionsFeedEndsAsItWas` there is expected to fail, as is the script of this name.
