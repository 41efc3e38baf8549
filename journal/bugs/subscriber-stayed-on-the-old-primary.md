# After a planned failover, a subscriber stayed on the old primary

- **Found by** an independent test of the operator's tools.
- **How it showed:** It was restarted with the standby's URL while the standby stalled. It stayed on the old log, and said that it was fresh.
- **Cause:** The old relay answered its first look-up, and with fresh ticks it never asked again.
- **Fix:** A node goes on asking until one of its origins has answered.
- **Test:** `DropWatchTest.aRelaysAnswerIsHearsayUntilAnOriginAnswers`.
