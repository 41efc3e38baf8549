# An origin that was behind set aside a healthy feed's changes

**Found by** writing down [the rule for a feed's backlog](../../docs/reference/erasure.md#a-feeds-backlog) for [the audit](../changed-tests/backlogs-in-the-audit.md), and then reading the code against it.

**How it showed.** One origin of three was frozen for 1.5 s. Meanwhile a key was erased, and a feed proved that it had passed the erasure. The feed's next change to that key reached the origin as it thawed.
In two tries of three it was acknowledged, did nothing, and was listed as `erasure_undated` with no copy. With the origin caught up first, all three were saved.

**Cause.** The origin took the feed's lag and last proof from its own old state, then caught up, and then looked for erasures since that old proof. So its own lag counted as the feed's.

**Fix.** It reads the feed again once it has caught up.

**Test.** `BacklogScreenTest.anOriginThatIsBehind…`, and the script `lagging-origin-takes-a-feed-for-a-backlog`, which fails without the fix.

**Cost.** None: it caught up before, too.
