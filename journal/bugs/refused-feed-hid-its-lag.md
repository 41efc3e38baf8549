# The lag of a feed past the cap was not counted

**Found by** the work in `followed-files-used-up-the-feeds.md`, which left it open.

**How it showed.** In a test of the ledger: the 101st feed was refused, its changes were still saved, and ticks carried no lag for it.

**Cause.** A refusal left no trace at the origins.

**Fix.** A refused feed declares `tidemark.refused`, which never proves, so staleness is unknown until an operator retires it. So that no cluster of today meets this, all feeds share one cap of 1,000. Entries of 0.2.0 are applied with its cap of 100.

**Tried and dropped.** Only weighed: no cap, which lets any writer fill the origins' heap.

**Test.** `FeedsTest.aFeedPastTheCap…` and `.hundredsOfFiles…`, in place of the one that was expected to fail. Both fail without the fix.

**Cost.** Each applied entry copies the list of feeds, and each live feed proves 20 times a second. Neither was measured with 1,000.
