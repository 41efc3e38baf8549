# A load that fitted one write had no name in the log

**Found by** an independent test of history.

**How it showed.** `history` named no writer for a file of 50,000 lines, so it could be reverted only together with all nameless writers.

**Cause.** Such a load goes under a generated id, with no bookmark to name it by.

**Fix.** Its request carries a name, `write/` and random digits. A hash of a short file could betray an erased key. A command that a script pipes in still has none: a thousand of them would need a thousand reverts.

**Test.** `WriterNamesTest.eachLoadOfASmallFileHasANameOfItsOwn`.

**Cost.** Each such load takes one of the 10,000 places in `writers`.
