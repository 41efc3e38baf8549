# An increment that is resent with no `made` counts in the present window (open)

**Found by** the design of held time.

**How it shows.** A writer sends two clicks, two hours apart, with a `ttl` of an hour and no `made`. After a restore it sends both again, and the counter is 2 where it was 1.

**Cause.** Such an increment is dated when it is saved. Only the lost log had that time.

**No rule is exact.** Had the two clicks come a minute apart, just before the loss, the backup and the resent requests would be the same, and 2 would be right.

**Weighed, and not built.**

| Option | Why not |
|---|---|
| Refuse every such increment while the time is held | New clicks look the same. It would stop a healthy table's counters for ten minutes after each failover |
| Refuse only those that the origins have asked for again, by `next_seq` or `offset` | The sender has no time to give, or it would have. It could only state the present, which is today's result, or drop clicks that may still count |
| Have `write` remember when it first sent each stretch of its input | It would mend a running `write`, and no other sender, nor a load that is run again. This is the one to try next |

A subscriber has the right counts, and `adopt` refuses to give them up unasked.

**Test.** `ResentIncrementsTest.soDoesOneWhoseIncrementsDoNotSayWhenTheyWereMade`, which is expected to fail.
