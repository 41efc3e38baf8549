# An origin on a disk from when it was the only voter led alone, even with `--join`

- **Found by** an independent test of the origins.
- **How it showed:** It acknowledged 11 writes while the others were paused, and all were lost.
- **Cause:** An only voter waited for nobody, though its learners might have become voters since.
- **Fix:** With `--join`, it waits until each learner that its disk names has answered, or is named in `--start-without`.
- **Test:** `MembersScriptsTest`.
- **Not done:** A disk that names no other origin still leads alone. Waiting for the addresses of `--join` would stop a lone origin that has been moved.
