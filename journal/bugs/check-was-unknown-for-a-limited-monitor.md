# `check` said UNKNOWN to a monitor that was limited to some tables

- **Found by** an independent test.
- **How it showed:** With credentials for one named table and no `--table`, `check` exited 3, and spoke of the table `default`.
- **Cause:** The verdict on all tables was a route of the default table.
- **Fix:** If that is forbidden, `check` and `status` list the tables that the credentials allow, and ask the first for a verdict on them all. They fail with a reason if there is none, or if the answer leaves one out, as an origin of 0.4.0 does.
- **Test:** `TableGrantsTest.checkJudgesTheTablesThatAMonitorMaySee`, and the case after it.
