# A rollback must fit the changes since

[Exact sums](exact-sums.md) kept every change under a rollback, at the price of values that nobody wrote. It ruled out a refusal, as a rollback must not fail for one row. But that left a wrong answer with exit code 0, in plain use.

| Option | Verdict |
|---|---|
| Hosts skip a change that does not fit | It needs no coordination, and would cover every window. But it drops an acknowledged change, and a host that has only a row's edits does not know its size |
| Keep the live row wherever a change does not fit | The rollback is then no longer its target, so hosts cannot switch to what they have in memory |
| Halt it as a build is halted | The canaries serve the wrong rows first, and then go back to the bad build. An overwritten misfit would halt it too |
| Refuse on each misfit that the replay meets | A version in memory, or one that was rolled forward, met its misfits earlier. And no overwrite would end the refusal |
| **Compare the rows, refuse, and take a flag** | Chosen. The pass that writes the delta back has both rows in hand |

The rollback after a halt restores the live table, which every write was checked against. `follow` gives the flag, as the primary has decided. A sum such as `100.5` plus 3 is right, and is not refused.

## Text that only looks like a sum

The rows cannot tell `UTC+2` that a job wrote from `UTC` plus 2. The first version refused it wherever the live tag was an integer, and a test of that side failed. Two facts now clear it: the origin has that version in memory and has counted no misfit in it, or the log since has no increment.
Otherwise it is refused, and the flag passes it. To look for increments of just those tags, table servers would have to report their names, which an older origin refuses.

## What is left

A write that comes between the check and the last wave. To refuse it, the leader would need the rollback's rows from the moment of its commit.
A tag that was a counter only in a version between the two is not seen either.
