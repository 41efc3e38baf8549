# Readers refused a table that was created again while off the agent's list

- **Found by** an independent test of agents.
- **How it showed:** Running readers were not ready, or read the dropped rows, until the new table's feed had proved.
- **Cause:** No drop was counted, so they compared the positions of two logs.
- **Fix:** A file of another log, which was the head later, counts as a new table.
- **Test:** `OtherLanguagesTest.itTakesAnotherLogsFileAtAnyPositionOnlyIfThatWasTheHeadLater`.
