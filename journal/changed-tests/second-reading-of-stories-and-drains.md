# A second reading of two stories, the tests of drains, and the model of reverts

A second reader compared each change with the test before it, and with the product's code. Nothing was run, and the logs of the two failures were not seen.
No product bug was found. One test has a looser limit than before, and should be mended.

| Change | Verdict |
|---|---|
| [`AdmissionStoriesTest.aFirstLoadIsReviewed…`](going-live.md) | Accepted. The test was wrong |
| [`PlacedStoriesTest.cutSnapshotAndDropLog`](snapshot-of-a-placed-story.md) | Accepted. The test was wrong |
| [`DrainStoriesTest.aHostThatLosesTheOriginsInItsNotice…`](drains.md) | Stricter. Its first case has 5 s, which was the simulator's default |
| [`DrainedBidderTest`](drains.md) | Stricter. If a new assertion fails in the listener, a line is missing, and the test fails |
| [`AgentAtItsCapStoriesTest.itGivesUpItsRows…`](drains.md) | Stricter about the notice, but looser about time |
| `PastModel`, in 6b84a407d | Accepted. It is as strict |

## The first load

A relay may lag the leader. Under its catalog version 1 was live, and a host that vetoes its wave's version takes the live one. `Admission.verdict` does that on purpose.
No guarantee is broken, as version 1 was not vetoed, halted or rolled back. The story is about a vetoed version that is already live, and now makes sure of that. Its assertions and seed are unchanged.

The new wait allows 90 s, so it would hide a relay that is slow to hear. One second would be better.

## The snapshot

`Fleet.cutSnapshot` asks a random origin, and `PlacedRows.pinAll` goes by that origin's head. So a follower may rightly cut before the last commit.
Only the simulator forces a cut. The product cuts when one is due, and again if the result is still too old.
The new wait fails after one second. The later limits and demands are unchanged.

## The agent at its cap

It had 90 s from the announcement to drop its rows. It now has 90 s to begin its notice, the notice's 2 s, and 90 s more.
That eases a limit, though only as a side effect. The whole stretch should be held to 90 s again.

## The model of reverts

A job's build no longer ends a doubt. That mends a real bug, which the model shared: a later job may read the value that a revert left.
The model now demands that such a tag is named, or is mended by `--over-builds`. The comparison is still exact, and the commit changes no story or seed.

The model changed together with `Shadow`, so this rule is not independent of the product. It agrees with the manual's rule for later builds, and `SecondRevertTest` checks one case without the model.
