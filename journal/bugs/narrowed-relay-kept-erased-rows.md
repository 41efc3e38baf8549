# A relay whose renewal lacked a table kept its erased rows

- **Found by** an independent test of the operator's tools.
- **How it showed:** It stayed live on its old connection, and was refused every new snapshot.
- **Cause:** It compared its tables with its grants only at its start.
- **Fix:** It does so every second, and deletes what is not granted.
- **Test:** `TableGrantsTest.aRelaysTablesFollowItsRenewals`.
- **A fault of the first fix:** If `default` was granted again, its route was added twice, and the relay started another copy of it every second. An independent test of that change found it. `soDoesTheDefaultTable` covers it.
