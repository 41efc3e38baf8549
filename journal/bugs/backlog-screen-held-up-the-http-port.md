# One erasure and a few bad records in a backlog held up every origin's HTTP port

- **Found by** an independent test under load.
- **How it showed:** A connector restarted across an erasure, with malformed records of 2 KB waiting. `/healthz` took 11 s, and 35 of 60 copies were dropped though none had the key.
- **Cause:** [The screen for backlogs](backlog-brought-erased-user-back.md) kept only hashes of the erased keys, so it hashed every stretch of each bad record, and said yes to all once it had hashed too much. It did that on the connection's loop, where it also waited for a majority and read the log.
- **Fix:** It searches for the keys themselves, which it has just read from the log. For keys that have left the log, or past 2 MiB of them, a write gets a hundredth of the former hashes. The writes of a feed that is behind are screened on other threads, each source's in order.
- **Test:** `ErasedBacklogTest.onlyTheBadRecordThatNamesAnErasedKeyLosesItsCopy`, and `BacklogScreenTest`.
- **Cost:** Those keys stay in an origin's heap until the feed has proved and written to it again. With only hashes, a long bad record loses its copy.
