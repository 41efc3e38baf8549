# Python's `row.get("name")` found nothing

- **Found by** an independent test of leads from reading the code.
- **How it showed:** It returned `None` for a tag that was there.
- **Cause:** A row was a plain dict of bytes.
- **Fix:** Rows and deadlines encode text when they look it up. The first fix hid text keys that the caller had added.
- **Test:** The Python driver of `OtherLanguagesTest` looks up each tag by text.
