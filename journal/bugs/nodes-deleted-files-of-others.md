# A subscriber deleted files that it never wrote

- **Found by** an independent test of subscribers.
- **How it showed:** A subscriber of named tables deleted a service's `log` folder, and a stopped origin's snapshot and log.
- **Cause:** It deleted folders whole, by their names. So did relays.
- **Fix:** Both delete only files with their own kinds of name (`NodeFiles`), and so does the sweep of chunks. Every node refuses the folder of an origin or subscriber unless it has that role.
- **Test:** `LastCopiesTest`.
- **Cost:** A folder must be emptied before it passes from an origin or subscriber to another role.
