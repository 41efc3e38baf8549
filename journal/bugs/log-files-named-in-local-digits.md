# Under a locale with its own digits, a node could not find its log

**Found by** an independent test based on other systems' bug reports.

**How it showed.** Under ar-EG a subscriber restarted without its changes, and three origins did not get ready again.

**Cause.** File names were formatted in the default locale, and matched as ASCII.

**Fix.** They are formatted in the root locale. Files with other digits are read and renamed.

**Tried and dropped.** Error Prone's `DefaultLocale` cannot tell a name from a message, of which over a hundred format a number. `StoredNamesTest` searches the sources for formats that are not sentences.

**Test.** `SegmentsTest.namesAreTheSameInEveryLocale` and `filesThatWereNamedInAnotherLocalesDigitsAreRead`, and `StoredNamesTest`. With the fix taken out, each fails.
The case that showed it, on real processes, failed before the fix and holds with it.

**Cost.** None.
