# `origins remove` counted a full origin as healthy

- **Found by** an independent test of the origins.
- **How it showed:** After the removal every write got 507.
- **Cause:** The plan asked only whether each origin was ready.
- **Fix:** A full disk, a log that cannot be written and a diverged table count too, and keep a learner from being promoted. Where writes have stopped already, such origins can still be replaced.
- **Test:** `MemberPlanTest`.
