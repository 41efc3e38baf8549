# A healthy host dropped its table for a build that it then vetoed

**Found by.** An independent test of subscribers.

**How it showed.** A host near its cap emptied its table for a much smaller version, vetoed that, and was unready until it had loaded the old one again.

**Cause.** Room was made before the host was asked.

**Fix.** A host with a review drops its rows only when they are stuck at the cap.

**Test.** `AdmissionStoriesTest.aHostWithAReviewKeepsItsTable…`. The independent script failed on 0.2.0.

**Cost.** Such a host stays on the old version, and says that the new one does not fit.
