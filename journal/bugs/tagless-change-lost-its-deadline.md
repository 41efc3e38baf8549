# A change with no tags lost its deadline

- **Found by** an independent test of the fixes to table files.
- **How it showed:** The row of a `put` with a `ttl` and no tags stayed for good.
- **Cause:** Only tags expire, and only the rows of builds were checked.
- **Fix:** Such a change is refused, in JSON and in Java. One that a library of 0.4.0 has encoded still applies as it did.
- **Test:** `ChangeJsonTest.aChangeWithNoTagTakesNoDeadline`.
