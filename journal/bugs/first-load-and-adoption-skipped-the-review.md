# A first load and an adoption skipped the review

**Found by.** An independent test that followed the manual.

**How it showed.** A canary that was deployed on an empty folder served a bad build unasked, and so passed it. `adopt` switched a running host to a table that its review refuses.

**Cause.** The host was asked only when a staged version continued the served table.

**Fix.** It is asked about every version that it does not hold. The stage is first rolled forward, so that the review judges a recent state.

**Test.** `AdmissionStoriesTest.aFirstLoadIsReviewed…` and `.anAdoptionIsReviewed…`, and the simulator's invariant `ACCEPTED`. The independent scripts failed on 0.2.0.

**Cost.** A new host whose review refuses the live version stays unready until the next. A review can no longer count on a served table.
