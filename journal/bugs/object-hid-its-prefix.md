# An old object hid the prefix of its name

- **Found by** an independent test of what the product assumes of other systems.
- **How it showed:** `publish s3://ads/users.jsonl/` published an object of two days before.
- **Cause:** The prefix was looked for only if there was no object.
- **Fix:** Both are looked for, and a pair is refused.
- **Test:** `BrokenAnswersTest.refusesAnObjectAndAFolderOfOneName`.
- **Cost:** One more request for each object that is named directly.
