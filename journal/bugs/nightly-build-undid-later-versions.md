# The nightly job undid hourly builds and rollbacks

- **Found by** an independent test of the manual's jobs.
- **How it showed:** A job that only copied its export dropped a row that an hourly build had added, or brought back a build that was rolled back.
- **Cause:** Only a `--changed-only` build was compared with the version that its job had read.
- **Fix:** `Lineage` finds the builds since that version. If all were of changed rows, `LaterBuilds` applies their changes over the job's. Otherwise the build is refused, unless it replaces a run with its own stamp.
- **Test:** `LineageTest`.
- **Cost:** Keeping changes reads the cut's version once more. A job whose cut was taken during a whole build's rollout is now refused. So is a rerun of the nightly job with hourly builds between, as the versions between are not retained.
