# An agent that was restarted with fewer tables made `check` fail

- **Found by** an independent test of the fix in `stopped-agent-left-check-ok.md`.
- **How it showed:** An agent got SIGTERM and was started without one of its tables. It deleted that file, yet a minute later the table listed it as silent.
- **Cause:** Its last report said that it left a file, and nothing ever said that the file had gone.
- **Fix:** Once it has deleted such a file, it joins that table's tree to say that it leaves. `Farewell` now sends no other report, so it enrols nobody.
- **Test:** `AgentReadsTest.anAgentLeavesTheCountOfATableWhoseFileItDeletes`.
- **Cost:** One short connection. It tries for 5 s, as at any stop. If it reaches no parent, or its credentials no longer allow the table, `tidemark forget` is still needed.
