# A build was published after one of its uploaders was blocked

**Found by** an independent reading of the code, and then a test on real processes.

**How it showed.** The name that had sent part 2 was blocked while the origins copied the build. It was committed 11 s later.

**Cause.** The entry that commits had only the first part's name. The others were tried once, before the copying.

**Fix.** That entry lists every uploader, and the ledger judges them all.

**Test.** `RestrictionsTest.aBlockOfAnyUploaderStopsABuildUntilItsCommit`.

**Cost.** It waits for `release-5-1`.
