# Readers kept a dropped table if the agent was started afresh

- **Found by** an independent test of attached readers.
- **How it showed:** They read its rows 40 s after the agent said "dropped".
- **Cause:** A reader kept a deleted file until another came, and none did.
- **Fix:** The agent lists the files that it has or will have. A reader lets go of a deleted file that is not listed.
- **Test:** `AgentReadsTest`, `OtherLanguagesTest.itLetsGoOfADeletedFileThatTheAgentDoesNotList`.
- **Cost:** One more file in the shared directory. Readers of 0.4.0 ignore it.
