# A test that changed with the way that builds go live

| Test | Change | Why it is as strict |
|---|---|---|
| `AdmissionStoriesTest.aFirstLoadIsReviewedAndWaitsForAVersionThatItAccepts` | Its host starts once the relays have heard that version 2 is live, and not at the instant that the leader has applied that | Every assertion and wait is the same |

It failed once a rollout's last step came a commit later. By its log, version 2 went live at position 865, while the host's relay stood at 856. So the host vetoed version 2 and served version 1, which was live as far as it could know.
Later changes moved the timing again, and the old test then passed. So that reading rests on the log alone.
