# A dry run skipped the checks of the id and the queue

**Found by:** An independent test of the nightly build.

**How it showed:** With a used id and other rows, `--dry-run` exited with 0 and the publish with 1.

**Cause:** Those checks were reached only through the commit.

**Fix:** A dry run sends a `Trial` of the very request that a commit would, and compares a used id's stamp and rows.

**Test:** `SeamStoriesTest.aDryRunRefusesAUsedId…` failed without the fix. `AdmissionTest` requires a trial and a commit to agree
throughout. The script holds.

**Cost:** Two Raft entries for each dry run.
