# Dropping a busy table took write memory from the others

- **Found by** an independent stress test.
- **How it showed:** After nine drops under load, an idle origin refused every large write of another table with 429.
- **Cause:** Only the default table gave back its share of `WriteMemory`. A dropped table's queued writes never end.
- **Fix:** `Origin.stop` gives the share back before it waits for anything.
- **Test:** `WriteMemoryTest` checks that a closed share is free again. Only the stress test covers the call itself.
