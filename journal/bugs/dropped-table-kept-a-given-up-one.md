# A dropped table kept a given-up one on disk

- **Found by** an independent test of backups.
- **How it showed:** a host that listed a dropped table never deleted tables that it had given up, so erasures missed them.
- **Cause:** it tidied only once every listed table was live, which a dropped one never is.
- **Fix:** a name also counts as confirmed once the origins say that it was dropped, or has no version yet. An unused `default` alone does not, as that is what a forgotten list gives.
- **Test:** `SubscriberTablesTest.aDroppedTableInTheListDoesNotKeepOneThatIsNoLongerNamed`, and `LastCopiesTest`.
