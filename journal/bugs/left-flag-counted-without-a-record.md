# A flag in a service's command line counted again when its record was missing

- **Found by** a review of the manual's caveats.
- **How it showed:** By reading: `--again` answered a question at the first start after an upgrade from 0.4.0, or once the origins had forgotten the last start.
- **Cause:** No record of a start was taken for a first start.
- **Fix:** Without that record `--again` counts only if the follower has no bookmark either. So does `--resume`. The tests that upgrade from earlier releases copy their file, so they now start once without it, and must be asked.
- **Test:** `WriteAndFollowTest.aFlagIsIgnoredIfTheLastStartIsNotOnRecord`.
