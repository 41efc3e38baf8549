# `check` said OK while hosts were cut off from a lost table

- **Found by** an independent test of backups and erasure.
- **How it showed:** After the restore of a backup that lacked a table, every host had it frozen, and `check` said OK.
- **Cause:** Reports travel in each table's own tree, and a lost table has none.
- **Fix:** Such nodes already ask whether their table was dropped. They now give their name, the origins share who asks for a table that they neither have nor dropped, and `check` warns. That covers a mistyped `--table` too.
- **Test:** `CallerWatchTest`, and `TrustNightsTest` on real processes.
- **Cost:** The warning lasts for 15 s after the last such node has stopped. Nodes of release 0.4.0 do not cause it.
