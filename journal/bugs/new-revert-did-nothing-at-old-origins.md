# This release's `revert` did nothing at an origin of 0.5.0

**Found by** an independent test of the upgrade, before the release.

**How it showed.** It printed that 20 rows differ, made no version, and exited with 0.

**Cause.** It published only if the origin's report asked for a version, and an origin of 0.5.0 has no such field.

**Fix.** It also publishes whenever a row differs.

**Test.** `new-revert-does-nothing-at-old-origins.py`, which needs that release.
