# A restarted subscriber never took a step of several deltas

- **Found by** an independent test of publishing.
- **How it showed:** A sidecar that was down for three small builds, one of them vetoed, stayed at "loading the deltas".
- **Cause:** The table was held at the first delta, while the stage waited for it to reach the last.
- **Fix:** Only a step of one delta holds the table. A longer one is checked against an agreed digest.
- **Test:** `SeveralDeltasStoriesTest`.
