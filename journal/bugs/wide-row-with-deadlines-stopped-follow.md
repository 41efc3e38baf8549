# One legal row with deadlines stopped `follow` for good

- **Found by** an independent test of standbys and upgrades.
- **How it showed:** Every run ended with "longer than any row can be".
- **Cause:** The limit on a line did not allow for `expires`, which spells each name again. Behind that, a list of deadlines was held to the size of a row while they were still text.
- **Fix:** A line may have 13 bytes for each byte of a row, and that list two.
- **Test:** `FileLinesTest`.
