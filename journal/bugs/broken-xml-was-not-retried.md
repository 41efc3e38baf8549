# An answer that broke in its body was not asked for again

- **Found by** an independent test of what the product assumes of other systems.
- **How it showed:** One cut failed `publish`, `export`, `backup` or `restore`.
- **Cause:** The library does not repeat a failure to parse.
- **Fix:** `Bucket.call` does.
- **Test:** `BrokenAnswersTest.repeatsAPageThatBrokeOff`.
