# A revert voids changes

A revert was a build of changed rows, and was remembered only by the rows that it changed. The log keeps the bad changes, so every later build that lacked them got them again, and then had the revert's old values laid over its own. Independent tests showed a dozen wrong answers from this, nearly all with exit code 0.

A first patch refused every build that lacked reverted changes, unless `--force=revert` accepted the old values. It refused the right job, whose cut came before the changes, and passed the wrong one, which had read them. A warehouse job needed the flag every night, and still lost its values. It was never released.

Now a revert *stands* in the versions that descend from it, and there its changes are *void*. Hosts, stored chains and standbys still take every change, so they need no new message.

## Later builds

| Question | Answer | What else was weighed |
|---|---|---|
| Where are void changes skipped? | In a view of the sorted log, which only the job's rows are rolled through | Filtering the log itself breaks stored chains, whose deltas edit rows that void changes made |
| What about counters with deadlines? | Their windows are worked out from the same view, so a void increment is never taken for a job's correction | Refusing every such counter with `window_unknown` |
| What about a job that read them? | It is refused with `input_reverted`. Nothing shows what it derived from them | Keeping the revert's rows over the job's, which loses the job's values silently |
| Which version did a job read? | Its cut's own, and each that was exported there. All must have the revert | Going by the cut's mark alone passed a wrong job in a trial of the upgrade, as 0.5.0 had marked it for another job's export |
| Does a revert still store edits? | Yes, but no build keeps them. They say which rows of an earlier hourly build's record are out of date | Deleting them would bring bad values back through those records |
| How do table servers learn of them? | The order names the reverts, and only if there are any | Were it taken from the history, a server of 0.5.0 would build without skipping, and say nothing. Now it refuses just those builds |

## What a revert knows

It replays its keys without any void change, and follows each tag through the versions since. A version that gives a tag a value while a void change is pending puts it in doubt, and the revert names it. That replaced comparing two replays, which missed a tag whenever both gave the same value, and ordering by position, which fails on a table that nobody writes.

One replay is enough, as `--over-builds` only skips the versions that raise a doubt.

The past does not keep the chain with which a version was committed. That would have changed the ledger, and what erasure must reach. A version that was stored afresh during its rollout is read from its delta instead. One that has none acts at its snapshot, which names more tags and gives no wrong one.

## What stays open

A job that read a void change and was published before the revert may have worked other tags out from it, in that row or any other. The revert leaves those, and names none. `DerivedTagsTest` shows it, and is expected to fail.

Naming every tag that such a job changed in a row with a pending change was weighed, and not built. It would still miss other rows. And as a nightly job changes most rows, nearly every revert across a night would end with `NOT MENDED`, and `--over-builds` would take that night out of those rows.

## The test

`RevertStoriesTest` plays writers, overlapping jobs, merges, rollbacks and reverts, and compares each tag with the same story told without the reverted changes. Its definition of the right table was ported from a model that preceded this code. It has no deadlines, failovers or moved tables. `ExpiringRevertsTest` does the same for deadlines, with writers and nightly jobs only.
