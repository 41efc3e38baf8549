# The record check

**The problem.** The audit's scenarios strike in rounds, and each has only some kinds of client. A second load and checker had all of them at once, and had found four bugs in 0.4.0.
But it lay outside the repository, untyped, and no longer fitted the interfaces, so nothing had checked a record of 0.5.0.

## What was done

It is now [`audit/chaos`](../audit/chaos/README.md). It stayed apart from the audit's other checks, as its model knows more: `unerase`, kept hourly builds, jobs' corrections under stamps by offsets, and several histories of one table.
Merging the models would have meant judging each old scenario anew.

To show that it is as strict, both checkers read the same two records. Their counts were equal, and so were their findings, but for the first rule below. It catches all 54 of the old planted faults, and those for its new checks.

| Change | Why |
|---|---|
| A feed's change may be logged as one that does nothing | 0.4.1 leaves out a backlog's changes to erased keys. The check allows it only if another writer erased that key, the feed had not proved itself past that, and the offset is set aside |
| A failure of the load itself fails the run | It was only a note |
| The run waits for each pipeline's last build | It could end while a build was starving |
| Drains, placed tables, floods and a sliced crowd | They are new |

A wrong guess: a run with a short retention and a return to old disks showed 7,840 lost writes. The load reads the log from its start after such a return, and that was gone. The command now refuses that pair.

On four cores, builds starve behind the load, and a run has five to fifteen. Running all of it under `nice` gives more, as a build then weighs as much as the rest of its origin.
