# An idle followed file added 400 ms to staleness

- **Found by** an independent test of the connectors.
- **How it showed:** The median was 405 to 415 ms, where the manual says about 50.
- **Cause:** A waiting proof did not end the follower's rest of 250 ms.
- **Fix:** It does.
- **Test:** `FileFollowerTest`, which counts polls and not time.
- **Cost:** An idle follower lists its folder for each proof, about 20 times a second.
