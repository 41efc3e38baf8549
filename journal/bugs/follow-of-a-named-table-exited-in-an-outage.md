# `follow` of a named table exited if the primary was down at its start

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** For `default` it waited.
- **Cause:** It asked for the list of tables outside every loop that retries.
- **Fix:** It asks inside the first of them.
- **Test:** `NamedStandbyTest`.
