# Reads of the past kept erased rows on disk, held up moves, and lost their chunks

- **Found by** independent tests of the past and of table servers.
- **How it showed:** Steady `history` lookups kept the log from ever being trimmed. A slow `export --at-time` kept `table place` and `table-servers remove` waiting. The same export hung once table servers had restarted.
- **Cause:** All three reads took a build's hold: the whole retained log, under a name that counts as a build, and no chunks.
- **Fix:** A read of the past holds its chains' manifests, and the log from their snapshots (`HeldPast`, `LogLease.forChains`). Plain exports and `log`, which had the same fault, hold the log only from where they read.
- **Test:** `RetentionTest.readersOfTheLiveSnapshot…`, and the scripts `history-lookups-keep-erased-rows-on-disk`, `history-lookups-keep-a-server-from-being-removed` and `export-of-a-placed-tables-past-hangs`. The first is a race, and held on the unmended code in our one run of it.
- **Cost:** A new kind of hold, which waits for `release-5-1`. Until then steady lookups can still keep the log before the oldest snapshot.
- **Broken again, and [mended](export-kept-rows-on-a-removed-server.md):** The second script held after this fix. It failed once `table-servers remove` also waited for the server's disk to be empty.
