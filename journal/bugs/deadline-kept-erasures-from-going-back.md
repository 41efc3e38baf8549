# One `ttl` kept every erasure from going back to 0.3.0

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** `--send-erasures-back` failed with "bad length in tags", and the old cluster kept the erased rows.
- **Cause:** A row with deadlines was sent in a layout that 0.3.0 cannot read.
- **Fix:** Every erasure is sent. Tags with deadlines stay behind, and the command says so and exits with 1.
- **Test:** `RewritesTest.releaseThreeGetsOnlyTheTagsWithNoDeadline`.
