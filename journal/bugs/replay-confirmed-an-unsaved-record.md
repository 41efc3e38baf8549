# A replay confirmed a record that it had not saved

- **Found by** an independent test of the connectors.
- **How it showed:** A range grew during `set-aside replay`, which saved nothing and exited with 0. A record that matched no rule left the list unsaved.
- **Cause:** The command took every `not_set_aside` for a lost answer, and sent an empty list of changes as a replay. `dismiss` never looked at its result.
- **Fix:** Only an answer of success confirms a replay. A record that matches no rule stays. `dismiss` lists the records again.
- **Test:** `FeedCommandsTest`.
- **Cost:** After a lost answer the command says that it does not know, as the origins do not remember who replayed a record.
