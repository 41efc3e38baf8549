# An embedded agent refused its own reads while it reloaded

- **Found by** a review of the last round's promises.
- **How it showed:** After it ran out of heap, views threw for about a second.
- **Cause:** The failed table was closed, so that the next could take its file over.
- **Fix:** Meanwhile its views read that file as attached ones do. The audit no longer excuses the refusal.
- **Test:** `AgentReadsTest.anAgentAnswersItsOwnViewsThroughoutAReload`.
- **Cost:** Open views hold up the reload for at most a second.
