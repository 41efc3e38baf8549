# What a read may take

Five bugs had one root: a read of the past was run like a build, with none of a build's budgets. It could fill the disks, the heap and the threads that serve HTTP, and its hold kept the whole log.

## Disk

| Option | Why not |
|---|---|
| Refuse a read that would take the disk below what the past needs | That limit is each table's own, so another table's read would still shorten it |
| Claim in `RoomClaims`, as builds do | Those claims count against every origin's disk, so a read could get a nightly build refused where there is room |
| Keep the past while any reader has a hold | Steady lookups would keep it for ever |
| Estimate the spill before starting | The log's size on disk says little about the spill of some keys or groups |
| **Ask before each write, and report what readers hold** | Chosen |

A reader stops a quarter above the reserve, as the log goes on growing meanwhile. An origin that is at its reserve already must still give a backup, so there a reader may take half of what is free.
So a reader gets less just above the reserve (an eighth of it) than just below (half). A tester pointed that out, and we kept it. Above the reserve the origin still counts for writes, and a reader that took half would end that. Below, it has nothing more to lose. Making the two meet would either stop writes for a read, or refuse backups that fit.
The sorting of the log by builds is still outside this budget.

## Holds

An export's hold at the reader's own snapshot was the plan, and needed no feature. But the ledger trims no log at all while such a hold stands at the place to trim to, since a publish may name a position inside a batch.
Holding one position later avoids that, except on a quiet table whose snapshot is at the head, which is just the one that keeps an erased row. So readers of chains have a kind of their own.

## Threads

The workers' pool cannot run a lookup, which itself waits for tasks there. A lookup gets a thread of its own, and a fair semaphore bounds those.
With `--tag`, every change is still compared, as any may be an entry. That lookup is as slow as before, but ends with its caller.
