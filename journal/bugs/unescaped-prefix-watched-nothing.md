# A watch with an unescaped prefix was synced and empty

- **Found by** an independent test of clients and input files.
- **How it showed:** `prefix=münchen` through curl matched no row, and `prefix=u;1` matched all of `u`.
- **Cause:** The query was read as Latin-1, and split at semicolons.
- **Fix:** It is read as UTF-8 and split at `&` alone. A prefix that is not UTF-8 is refused.
- **Test:** `QueryTest`.
