# A host that was narrowed and widened again skipped its review

- **Found by** an independent test of subscribers.
- **How it showed:** It served a version whose bad row lay in the half that its review had never seen.
- **Cause:** The note of a step did not say which groups the host then held.
- **Fix:** The note has the groups that every step was reviewed with. A host that holds others reviews again.
- **Test:** `SliceStoriesTest.aDeltaThatWasTakenUnderANarrowerSliceIsReviewedAgain`.
- **Cost:** One more field in `served`, which earlier releases pass over.
