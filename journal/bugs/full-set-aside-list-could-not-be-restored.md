# A backup with a full list of set-aside records could not be restored

- **Found by** an independent test of backups.
- **How it showed:** It passed `--dry-run`, and then a part of its seed was over the limit.
- **Cause:** The origins bound that list in characters, and a seed in bytes.
- **Fix:** `restore` shortens the messages of a part that would not fit. Each record keeps its offsets, its error and its copy. This also saves the backups that exist.
- **Test:** `SeedPartTest`.
