# A restarted subscriber switches to a halted build

**Found by:** An independent test of the core.

**How it showed:** A sidecar took a bad build and was killed. Another host vetoed the build. The sidecar loaded the live version from its checkpoint, then switched to the halted one.

**Cause:** `Needs` asks for the version served before even when the live one is held, and `Staging` admits it as taken before.

**Fix:** [One verdict](../version-verdict.md). A step that was taken before skips the review, and nothing else.

**Test:** `UndoneVersionStoriesTest.downDuringAHalt…` and `.aHaltThatItHeardOf…`, which failed before, and `known-issues/src/test/rollouts/restart-switches-to-halted-build.py`
