# A review lost its view after 10 s, which halted a good build

**Found by.** Independent tests of subscribers and of recorded histories.

**How it showed.** With changes flowing, a review that read for 20 s got `ViewExpiredException`, which counted as a veto.

**Cause.** It had an ordinary view, with the ordinary lifetime.

**Fix.** Views do not expire during a review unless memory is short. If one does, the objection is void and the version is tried again.

**Test.** `HostCodeTest.aReviewOutlastsTheLifetimeOfViews`. The independent scripts failed on 0.2.0.

**Cost.** A forgotten view can hold memory for up to a minute during a review.
