# Origins and table servers of different releases built nothing together

**Found by** an independent test of the upgrade, before the release.

**How it showed.** With the servers upgraded first, every publish and rollback of a placed table failed. With the origins first, a nightly build that kept an hourly one did.

**Cause.** A patch for reverts had added two fields to their messages, which are read strictly.

**Fix.** Both went with that patch. An order names reverts only if the build must go without their changes, and only then does an older server refuse it.

**Test.** `mixed-releases-stop-a-placed-tables-builds.py`, which needs release 0.5.0.
