# A URL escape hid an erased key

- **Found by** an independent test of earlier leads.
- **How it showed:** A set-aside copy with `uid%3Duser-4711` outlasted the erasure.
- **Cause:** The key did not stand as a word.
- **Fix:** The search also undoes the escapes of URLs, and of URLs inside them.
- **Test:** `MentionsTest.aKeyIsFoundInAUrl`.
