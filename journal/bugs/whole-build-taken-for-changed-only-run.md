# A whole build was taken for its `--changed-only` run

- **Found by** an independent test of publishing.
- **How it showed:** The second run with one id exited with 0, and dropped no row.
- **Cause:** A version did not record the flag.
- **Fix:** The version's `Basis` records it, in a field that release 0.4.0 stores unchanged.
- **Test:** `LineageTest.aWholeBuildIsNoRetryOfOneOfChangedRows`.
- **Cost:** A `--changed-only` build that an origin of 0.4.0 took counts as a whole one.
