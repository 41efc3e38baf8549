# An attached reader's time stayed ahead after an adoption

- **Found by** a developer, by reading.
- **How it showed:** After old copies of the origins' disks were adopted, a reader that was under a minute ahead hid tags early.
- **Cause:** Readers knew another history only by its log's id, which old copies share, or by a lead of over a minute.
- **Fix:** Each state of the shared file counts the adoptions, in bits that readers of 0.4.0 pass over. A reader forgets its time when that count changes. A file that replaces another goes on with its count.
- **Test:** `OtherLanguagesTest.soItDoesWithAnotherHistoryOfTheSameLog`, for all four readers.
