# A watcher that never paused was reset as too slow

- **Found by** an independent test of subscribers.
- **How it showed:** It needed over a minute for one write's 7,500 events, and got a `Reset`.
- **Cause:** Taking an event that was already made did not count as reading.
- **Fix:** [Events are now made one at a time](watches-spelled-out-whole-steps.md), and making one counts. That change had mended this too.
- **Test:** `WatchTest.aWatcherThatTakesMinutesOverOneWriteButNeverPausesGoesOn`. It was written after that change, and was not seen to fail.
