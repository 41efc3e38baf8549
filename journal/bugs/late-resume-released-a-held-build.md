# A late `resume` released a later, held build

**Found by.** An independent test that froze an origin.

**How it showed.** A thawed origin read an abandoned `rollout resume`, and applied it to the next version, which had `--hold`.

**Cause.** The request named no version, so the origin took the current one.

**Fix.** The command names the version. Still open: a late `resume` can end a later pause of the same rollout, which needs a count of steers in the replicated state.

**Test.** `HostCodeTest.aLateResumeOfAnEarlierRollout…`. `RolloutTest.aLateCopyOfAResume…` shows the rest, and is expected to fail. The independent test's script holds, as does its control.

**Cost.** One more request.
