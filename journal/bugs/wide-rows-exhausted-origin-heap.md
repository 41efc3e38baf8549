# Publishing wide rows killed two origins

- **Found by** an independent test of publishing.
- **How it showed:** The second publish of 1,000 rows of 10,000 tags ran two origins out of heap in turn.
- **Cause:** The check of tag names kept every name of 1,000 rows, and copies of their live rows.
- **Fix:** It keeps a bounded sample of hashes, and reads one live row at a time.
- **Test:** `NameSampleTest` checks the bound.
- **See also** [what the command does](publish-carried-a-deadly-build-on.md) when an origin dies.
