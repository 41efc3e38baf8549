# A position never stands for a cut or a version

Four losses had one root. On a table that nobody writes, all cuts have one position, and the check of later builds went by position to tell which version a job had read, and whether two builds came from one cut.

The rule is now that this comes from the stamp's own cut, and is the oldest possible if that is unknown. What was open was how to know it once the cut has ended.

| Option | Why not, or why |
|---|---|
| Always take the oldest possible version | Safe, but on an idle table that is the first version for ever. A job that releases its cut before it publishes would be refused from its second night |
| Put the version in the stamp | Exact, but stamps and requests are read strictly. Older commands and origins would refuse the field, and stamps that are on their way would lack it |
| Record the Raft index at which each version went live, and compare the stamp's point | The point is read after the cut is taken, and again at a retry, so a version can go live between the two |
| **Remember the last 1,000 ended cuts** | Exact, and no client changes. `log --after-stamp` needs the same answer |

Whole rows in edits make them larger. Only a job by offsets can need them, so they are left out while the last whole build came from a cut. They are entries of their own, so a reader needs no flag to tell old records from new.
