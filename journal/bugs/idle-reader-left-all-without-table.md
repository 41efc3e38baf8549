# One idle reader left every reader with no table

- **Found by** an independent test of agents and attached readers.
- **How it showed:** An agent restarted with another slice, and deleted the old file to make room. It got none until an idle attached process had ended.
- **Cause:** A deleted file keeps its memory while any process maps it, and readers look at the path only when they open a view. Every Java reader mapped `default`.
- **Fix:** The agent loads into the old file instead. It renames it to the new one's name, expires all its views and zeroes it. It publishes no state there until it is ready and not behind what readers had. Java maps `default` at its first view.
- **Test:** `SharedRoomTest.aFileThatDoesNotFitBesideTheOneBeforeTakesItsMemoryFromUnderAnIdleReader`.
- **Cost:** The load starts again once the two files are found not to fit.
