# Erasing the key `1` dropped the copies of unrelated set-aside records

**Found by** an independent test of the clients.

**How it showed.** The key was found in `"by": 1`, and in the `changes[1]` of an error.

**Cause.** A key counts wherever it stands as a word, since such records may not parse.

**Fix.** An error's index is passed over, and so is an increment's amount of up to three digits.

**Tried and dropped.** Searching only the `key` field was weighed. A record may be set aside because its key is in another, and an erasure must not miss it. So a tag's value `1` still counts. The entry stays in `check`, and the feed has the record.

**Test.** `MentionsTest.anAmountOrTheIndexInAnErrorIsNoKey`.

**Cost.** None.
