# `follow` doubled a load that went on in a 0.3.0 primary and in its standby

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** 778,054 increments for 400,000 lines.
- **Cause:** Only the bookmarks of named loads were checked for a fork, and 0.3.0 names a run by its bytes.
- **Fix:** With `strict-rules`, the bookmarks of runs are checked too. A run that was never copied cannot be matched with a load, so after a takeover `follow` stops if there is one of each.
- **Test:** `StandbyRulesTest`.
- **Cost:** That stop can be needless. `--allow-doubled-lines` passes it.
