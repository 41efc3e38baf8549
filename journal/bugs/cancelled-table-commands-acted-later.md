# A cancelled `table drop` deleted the table later

- **Found by** an independent test of the origins.
- **How it showed:** A paused origin woke and carried the request out. A rate limit that had been removed came back in the same way.
- **Cause:** `table create`, `limit` and `drop` took no ticket.
- **Fix:** They take one, and the origin confirms through the log that it is open. `/v1/table-tickets` serves admins who have no grant for the default table.
- **Test:** `TablesTest`.
- **Cost:** Two more requests for each command.
- **Later:** The ticket was not part of the entry, so an origin that stopped between the confirmation and its proposal could still act late. The entry now names the ticket and its deadline, and the ticket's end is also an entry of the directory (`TableDirectoryTest`). That costs one more entry for each command.
