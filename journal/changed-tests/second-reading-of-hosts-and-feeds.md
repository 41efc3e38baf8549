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

Nobody has read these a second time: the simulator's `TIME_NEVER_FALLS`, which now starts again at an adoption and so is looser; `TableBackupsTest`; and `NamedStandbyTest`.
