# `restore --erasures` refused a newer full backup

- **Found by** an independent test of backups.
- **How it showed:** It failed if a table had got its first version between the two backups.
- **Cause:** Two functions chose the list, and one did not know that a backup may have had no erased key.
- **Fix:** One function chooses it.
- **Test:** `BackupSetTest`.
