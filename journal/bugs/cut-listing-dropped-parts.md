# A cut listing dropped parts of a build

- **Found by** an independent test of what the product assumes of other systems.
- **How it showed:** A connection closed inside the headers of the second page, and `publish` took the first for all.
- **Cause:** A page with no token counted as the last.
- **Fix:** A listing ends only at a page that says so.
- **Test:** `BrokenAnswersTest.repeatsAPageThatBrokeOff` and `refusesAListingWithNoEnd`.
