# One lost answer made `backup` delete its backup

- **Found by** an independent test of what the product assumes of other systems.
- **How it showed:** The repeated request met its own object, which was blamed on another program.
- **Cause:** `If-None-Match` is not safe to repeat.
- **Fix:** An upload puts a random mark in its metadata, and after a failure looks whether the object has it.
- **Test:** `BrokenAnswersTest.tellsItsOwnObjectFromAnothers`.
