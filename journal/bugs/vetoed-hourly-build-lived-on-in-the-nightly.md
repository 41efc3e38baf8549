# A vetoed hourly build went live inside the nightly one

- **Found by** an independent test of three regions.
- **How it showed:** A nightly build was queued behind an hourly one, which a canary then vetoed. The nightly went out with its rows and deletions.
- **Cause:** It had merged the hourly changes, and nothing recorded that.
- **Fix:** A version records whose changes it kept, and is halted if that one is stopped.
- **Test:** `RolloutTest.aBuildThatKeptAnothersChangesSharesItsFate`, which needs the new field and so was not run without the fix.
- **Cost:** The nightly build must be published again. The finder's script expects it to go live by itself, and so still fails.
