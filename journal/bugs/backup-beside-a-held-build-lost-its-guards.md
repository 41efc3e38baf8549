# A backup beside a held build lost what a stamp must know

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** A build was published with `--force=replayed` or `--force=former`, and held. A backup was taken and restored. The restored cluster published the next build unasked,
though its table still had the replayed record or the former log's writes.

**Cause.** A backup has the live table, but its cursors described the newest version.

**Fix.** Cursors count a replay as passed, and a former log's writes as dropped, only once the build that did so is live. A standby's seed and subscribers get the same cursors.

**Tried and dropped**, on paper. Carrying those versions in the cursors would change their format, and the ledger already knows which build is live.

**Test.** `HeldBuildBackupTest`: the two tests with a held build failed before. They back up from the origins; a subscriber's backup was not tried.

**Cost.** A backup that is taken just as such a build goes live can ask once more.
