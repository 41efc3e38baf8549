# An emptied origin with `--join` never rejoined unchanged members

- **Found by** an independent test of the origins.
- **How it showed:** It asked for `origins add`, which then failed.
- **Cause:** Members that have never changed are not in the log, and adding one at its own address changed nothing.
- **Fix:** For a silent founder, that command now puts the members in the log.
- **Test:** `MemberPlanTest`.
