# A relay never took a table that a renewal granted

- **Found by** an independent test of the operator's tools.
- **How it showed:** It lacked the table minutes later, and `check` said OK.
- **Cause:** It listed the tables on a connection that had the old certificate.
- **Fix:** It connects again after a renewal.
- **Test:** `TableGrantsTest.aRelaysTablesFollowItsRenewals`.
