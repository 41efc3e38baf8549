# One damaged file lost a lone origin its list of erased keys

- **Found by** a review of the code, as a known issue.
- **How it showed:** Builds were refused, and a restored table took no writes.
- **Cause:** Only origins hold the list, and each held it once.
- **Fix:** Each origin keeps a second copy in `chunks/spare/`, and mends either from the other.
- **Test:** `DamagedFilesTest`.
- **Cost:** The list takes twice its size on each origin.
- **No fix exists** once every copy is lost and the log has been dropped. Take one run that erased a key and one that only deleted it. Their tables are then alike, and a build with that key must lose it in the first and keep it in the second. So builds are refused. While the log still reaches back to the first erasure the list could be rebuilt, which is not done: `LostSnapshotTest` shows it.
