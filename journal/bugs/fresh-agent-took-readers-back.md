# A new agent took readers back to the version before a rollout

- **Found by** an independent test of agents.
- **How it showed:** A canary was replaced afresh under another name, and its readers went from version 2 to 1.
- **Cause:** Readers refused an earlier version only if their own had been undone.
- **Fix:** The file states the highest version that its writer knows of, and readers at or below that never go back.
- **Test:** The script `attached/fresh-agent-takes-readers-back-in-rollout`.
- **Cost:** Such readers grow stale, and say so, until the rollout reaches the new agent.
