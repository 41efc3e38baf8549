# A killed load left its rows in the shared folder

- **Found by** an independent test of attached readers.
- **How it showed:** `users.table.new` kept 10,000 keys of a dropped table.
- **Cause:** The search for tables that are no longer listed passed over drafts.
- **Fix:** It includes them.
- **Test:** `AttachTest.anUnfinishedLoadGoesWithATableThatIsNoLongerListed`.
