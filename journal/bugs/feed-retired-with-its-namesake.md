# A feed was retired with a source of the same name

**Found by** reading the code of feeds.

**How it showed.** Retiring the source `a-0` of the feed `a` also retired the feed `a-0`, so staleness left that one out.

**Cause.** One name was looked up among both sources and feeds.

**Fix.** A source's name means only that source. Entries of earlier releases keep their meaning.

**Test.** `FeedsTest.aFeedThatIsNamedLike…`, which fails without the fix.

**Cost.** Such a feed is retired by naming its sources.
