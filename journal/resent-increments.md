# Increments that are sent again

After a restore, sources send again all that came after the backup. Each increment was dated by its new save, so those of a window that had ended
fell into the next one: a frequency cap was 10 where it had been 1. [Three earlier designs](bugs/restore-counts-old-increments-in-the-next-window.md) failed,
because a leader had to remember closed windows across elections and sweeps.

## The rule

The rows can remember them, if nothing expires. So a restored log dates its writes by the backup's time, and logs no sweep, until its feeds have caught up.
Reads go by the ticks, which keep the true time. As the log's time then ends no window, each increment carries the time at which it was `made`,
and one that was made at or after its counter's deadline starts the counter again. That is part of the rule for rows, so it holds on every version that the log is applied to.

## What the model showed

`ResentIncrementsTest` runs the real ledger, the leader's checks and real tables. A story has six counters, up to three partitions that resend at their own pace,
and elections, sweeps and a lagging table in between. These are the wrong counters of 900, in 150 stories, and the sum of all counts against the right one:

| Rule | One partition for each counter | Several, with fixed deadlines | Several, with a `ttl` |
|---|---|---|---|
| Date by the save, as before | 466, +57% | 698, +99% | 818, +229% |
| Hold the time, and end windows by `made` | 0 | 698, +99% | 688, +138% |
| **The same, and an overtaken increment adds nothing** | 0 | 0 | 503, +26% |

The second rule was the plan, and it had been modelled for one counter. It does nothing for a campaign's daily spend that every partition feeds:
the first partition to catch up opens today's window, and the others pour their old days into it. One direct increment does the same.
Hence the third: an increment whose own deadline has passed adds 0 to a window that another sender opened after it was made.

## Two losses in the first version

Both came from deciding by the live row alone.

| Loss | Cause | Now |
|---|---|---|
| A short-lived increment was dropped from a longer window | Any expired increment before a later deadline passed for overtaken. No row says when its window opened | The leader notes who opened each window, and when. The log marks those increments, and a new leader reads them when it first needs them |
| A build's counter swallowed increments that came after its deadline | The leader ended a window by turning the increment into a `set_tags`, which was right only for the live version | The log holds `made` |

An independent test then poured yesterday into a window that another source had reset with `set_tags`, or that another named writer had opened. So a set with a deadline opens a window too, and a write with no source goes by its writer.
A set has no time in the log. To drop another sender's expired increment is to take it as coming before that set, which is one of the orders that the lost log may have had.

Half of the stories with one partition now have lifetimes from a minute to two hours, and each is also replayed on a table that the leader never saw. None has a wrong counter.

These were weighed and left:

| Design | Why not |
|---|---|
| Take all senders in the order of their times, and let the log's time follow | It needs no rule for rows. But one connector that is down stops the others, and direct increments wait for at least ten minutes after a failover |
| Date each write by its increments | The log's time would fall. Builds, standbys and cursors rely on it not doing so |
| Keep the opening time in a hidden tag | It would show in exports and logs, and count against the row's size |
| Tell overtaken increments by their lifetime, or by the deadlines seen for that name | Each takes some right increment for one, such as that just before midnight |
| Hold the time until every known source has returned | A dormant one would stop sweeps for ever. A late sender is refused instead |

## What the order decides

With a `ttl` and several partitions, a window begins with whichever increment the lost log had first. Take two records, made a second apart in two partitions. Either could have been saved first, by the lag of its connector,
and the window's deadline differs with that. The backup and the resent records are the same in both runs, so no rule gives both their old counter. That is the assumption that a lost change is lost with its order.
The counter holds no increment that is older than the `ttl`, and is right again one window later.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How a window ends | By the rule for rows. A backup names its cluster's features, and a restore enables them at once. After a backup of 0.4.1, the leader turns the increment into a `set_tags` until the feature is on | A removal before it. A `Writer` works out its positions from the number of its changes |
| Where `made` travels | In the value of the increment's tag, which was empty. Outside a hold the ledger takes it out, so the stream pays nothing | A field of the write, which each screen that rebuilds a write would have to carry |
| When the rule starts | With the feature, or once the leader has logged that every voter knows it | The feature alone, which a restored cluster gets only after ten minutes. A new field of the restore's proposal, which an earlier origin would pass over, and so diverge |
| Which proof ends the hold | One as of the restore or takeover, or later, judged at each tick | Any proof, as at first. A connector that had started early on the standby had proved already, and a cap of 1 became 10 |
| How long a sender in no feed has | Ten minutes from its last change that was made between the backup and the restore | Ten minutes in all, which a long backlog outlasts. Any old `made`, by which one wrong clock would stop sweeps for ever |
| A build while the time is held | It keeps the live tags that its job dropped as expired | Dropping them, as at first. Resent increments then opened other windows, and 8 of 60 counters were wrong. Refusing the build, which would stop the nightly job for as long as a feed is behind |
| Windows that are fixed for all | | They would change every frequency cap |
