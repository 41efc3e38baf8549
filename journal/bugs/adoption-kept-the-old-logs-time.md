# After an adoption a host kept the old log's time

- **Found by** an independent test of subscribers.
- **How it showed:** Views stayed two hours ahead, and hid a new tag with a `ttl` of an hour.
- **Cause:** A table's clock never fell.
- **Fix:** Another history has a clock of its own. Its stage and review go by that, and the table takes it at the switch. Attached readers forget their time when the header names another log, or when it is over a minute ahead of the file's.
- **Test:** `ExpiryStoriesTest.anAdoptedLogBringsItsOwnTime`, `OtherLanguagesTest.itsTimeGoesBackWithAFileOfAnotherHistory`.
