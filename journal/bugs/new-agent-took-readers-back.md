# A new agent took its readers back from a halted version

- **Found by** a review of the last round's promises.
- **How it showed:** A running reader's version fell.
- **Cause:** The agent started on the live version, as a subscriber with no readers may.
- **Fix:** It waits for a later version, whether or not it could take the file over. If the file was deleted, readers decline the new one, whose header names its log and the last version that was undone. The simulator and the audit no longer excuse going back.
- **Test:** `TakeoverStoriesTest.itLeavesAHaltedVersionOnlyForALaterOne`, `OtherLanguagesTest`. Two stories required going back before.
- **Cost:** Until the rollback reaches it, the agent is unready and its readers' staleness is unknown or grows.
