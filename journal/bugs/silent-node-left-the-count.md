# A node that was silent for 7 days left the count

**Found by.** A comparison of the manual with the design.

**How it showed.** A subscriber that was cut off, and went on serving, dropped out of `status` and `check` after a week.

**Cause.** The roster expired silent nodes.

**Fix.** A silent node counts until it reports or is forgotten. Expiry is left for a full roster of 100,000, where a node that does report would otherwise go uncounted.

**Test.** `RosterTest.aSilentSubscriberCountsUntilItIsForgotten`. The test of the expiry now fills the roster first.

**Cost.** Pods that crash and return under new names stay in `check` until `forget --silent-for` drops them.
