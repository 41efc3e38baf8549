# A second reading of the tests that the fixes of hosts and feeds changed

Readers who did not write the changes compared each test with its form at c5a0d02d.

| Test | Verdict |
|---|---|
| `TakeoverStoriesTest`, `SubscriberFailureTest`, `KeptStageTest`, `StoppedCaptureTest`, `FollowFileNightsTest`, the audit's `checks.py`, five tests whose feeds now send `generation` | As strict, or stricter |
| `FileIdentityTest` | A copy in another folder is now a question, on purpose. It is stricter on loss |
| `HostCodeTest` | Less strict: its wait grew from 100 ms to 30 s. The host is stuck, so it still shows the bug, but not that the answer is prompt |
| The audit's `tables/history.py` | Less strict: it accepts two outcomes for a dropped counter that expires during a build |
| `SharedTableTest` | It follows the new rule, and no longer covers views that are cut to one second |
| The simulator's `AttachedReader` | Stricter overall, but one flag excuses both "not ready" and "diverged" |
| `LogGapStoriesTest` | Reversed on purpose. Its check that the disk is kept never looks at the disk |

## Since then

| Test | What was done |
|---|---|
| `HostCodeTest` | It has its 100 ms back |
| `SharedTableTest` | A second case refuses reads, and wants the views cut after one second |
| `AttachedReader` | Rot excuses only "diverged", and want of room only "not ready" |
| `LogGapStoriesTest` | It looks for the version's chunks on the disk. Where the story deletes those, it looks for the checkpoint |
| `tables/history.py` | Unchanged. The origin's time during the build decides, and no client is told it. Two outcomes pass only for a deadline within that span, and all reads must show the same one |

Someone who did not write them has now read the rest.

| Test | Verdict |
|---|---|
| The simulator's `TIME_NEVER_FALLS` | Looser, and rightly: the manual says that views go by the adopted log's time. It starts again only where the rows show another history, which must have been adopted |
| `TableBackupsTest` | Stricter. A warning became a refusal, the limits must arrive, and a refused restore must leave them alone |
| `NamedStandbyTest` | Was less strict: it passed before its outage of 13 s had ended, on an error about the standby's own table. It again needs the primary's answer, and must outlast the outage |
