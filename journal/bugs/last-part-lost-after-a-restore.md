# The first build after a restore could lack its last part

- **Found by** an independent test of the fixes to builds.
- **How it showed:** Seven of eight parts were published, and an eighth of the rows went.
- **Cause:** Neither a copy nor release 0.4.0 records the number of parts, and an unknown number passed everything.
- **Fix:** An unknown number counts as one more than the build has. Carrying the number through backups was weighed, but would not cover an upgrade. A job that gave a row count must give one to drop rows or parts.
- **Test:** `LostPartTest`.
- **Cost:** That first build needs a count or `--force=parts` if it rightly shrinks by half a part.
