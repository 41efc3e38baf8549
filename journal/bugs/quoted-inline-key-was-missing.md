# A quoted inline Redis key read as missing

- **Found by** an independent test of clients and input files.
- **How it showed:** `HGET "k" a` over a plain socket gave nil.
- **Cause:** The quotes became part of the key.
- **Fix:** An inline command with quotes is refused.
- **Test:** `RedisTablesTest.aQuotedInlineKeyIsRefusedAndNotReadAsMissing`.
