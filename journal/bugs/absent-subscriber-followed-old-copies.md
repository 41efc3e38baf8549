# A subscriber that was away followed origins that had gone back

**Found by** a story in the simulator, which was marked as expected to fail.

**How it showed.** The origins returned from old copies while a subscriber was paused, and then dropped their log past its position. It loaded their table with no `adopt`, and so gave up writes that only it had.

**Cause.** Histories were told apart only by the chain at the subscriber's position, which goes with the log.

**Fix.** Histories part only where origins start. The first batch after a start states the number that the process drew, and cursors keep the last 256. A subscriber that finds one in a manifest from before its own position, and does not know it, waits for `adopt`.

**Test.** `BlindSpotStoriesTest.awayWhileTheOriginsWentBack…`. The simulator's builds now carry cursors, as real ones do. On real processes the subscriber moved by itself before the fix. With it, it waited for `adopt`, and still caught up by itself after a plain restart.

**Cost.** Up to 4 KB in each manifest. It is not noticed after 256 further starts, by a subscriber that has no cursors, or if the origins return with their memory.
