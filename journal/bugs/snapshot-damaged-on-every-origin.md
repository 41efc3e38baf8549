# A snapshot that was damaged on every origin kept them all unready

- **Found by** the simulator, as a known issue.
- **How it showed:** Origins that all restarted before the scrub found the damage never served again.
- **Cause:** Only origins counted as sources of chunks.
- **Fix:** After 30 s without a chunk, an origin asks the relays and then the subscribers of its roster, in turn. Hashes name the chunks, so none of them is trusted.
- **Test:** `LostTableStoriesTest`, `DamagedFilesTest`.
- **Cost:** Nodes of 0.4.0 refuse. If no node has the chunk, the origins stay unready and say why.
