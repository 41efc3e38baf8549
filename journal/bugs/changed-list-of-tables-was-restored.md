# `restore` accepted a changed `tables.json`

- **Found by** an independent test of earlier leads.
- **How it showed:** A table was left out, or got another rate limit, with exit code 0.
- **Cause:** That file had no checksum.
- **Fix:** It has one in `tables.sha256`, which 0.4.0 passes over. In a set without it, every table's folder must at least be listed.
- **Test:** `BackupSetTest`.
