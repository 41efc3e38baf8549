# The last standby of a chain served a rolled-back build as fresh

**Found by** an independent test of the operator's tools.

**How it showed.** B followed A, and C followed B. B's only subscriber had crashed, so no rollout ended there. Two minutes after A had rolled a bad build back, C's subscriber answered from it with a staleness of 127 ms, and `follow --until-end` at B said only "Level".

**Cause.** B's follower proves its feed once A's table is published at B. C's follower copies B's live version, and took that proof to cover it. A twin needs no chain: while a rollback was held up at a primary, its standby served the bad build as fresh.

**Fix.** After `FeedWait` has seen the other cluster's feeds prove, it asks for `Upstream.dueVersion`: a queued or rolling version that was taken from a third cluster, or that rolls back from the live one. While there is one, nothing is proved. `--until-end` names such a version of its own cluster.

**Not taken.** Withholding B's proof until the version is live there would make all of B's subscribers stale through every nightly rollout.

**Test.** `ChainTest`.

**Cost.** One more call for each proof. C's staleness also grows through B's ordinary rollout, as C is then behind A.
