# A deposed leader's records could pass one proof

- **Found by** the developer who mended the proofs of reused offsets, by reading.
- **How it showed:** Records that were saved between the check of a source's epochs and the proof could reach the present leader's end.
- **Cause:** The check came before the offsets that it was to vouch for.
- **Fix:** While a source is behind and has no record of the present leader, a reading counts only if the source had reached it before the latest check.
- **Test:** `FeedCommandsTest.anEndThatLostRecordsMayHaveReached…`.
- **Cost:** Proofs are two rounds, or 100 ms, later during that time.
