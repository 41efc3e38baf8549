# Old copies reopened an adoption

**Found by** an independent test of the operator's tools.

**How it showed.** The origins went back to copies taken while an adoption was open. Subscribers dropped their newer writes though nobody ran `adopt`. An open adoption has no deadline and no tie to its history.

**Cause.** Going back to old copies keeps the log id and is marked nowhere.

**Fix.** An adoption notes the epoch in which it was opened: see [histories](../histories.md#adoption).

**Test.** `known-issues/src/test/old-copies/old-copies-reopen-adoption.py` holds, and so does `OldCopiesStoriesTest.anAdoptionInTheCopies…`.
