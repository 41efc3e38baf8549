# Named writers after a takeover

**The problem.** `follow` copied a named writer's writes and not its numbers. After a takeover the writer was refused, and could not learn which of its
last writes to send again. [An earlier attempt](bugs/standby-told-a-named-writer-to-start-over.md) was dropped, since the manual let a writer start again at 1,
and a number does not say in which counting it is meant.

| Option | For | Against |
|---|---|---|
| Each cluster counts for itself, and the refusal gives the last number copied | Changes no answer of 0.3.0 | Every writer needs code to renumber at a takeover. A retry of its first write still counts twice |
| One counting for each name | The least code: the numbers are seeded as by a restore | A program that starts at 1, as 0.3.0 said, gets `number_too_old`, which can read as "saved" |
| Carry the numbers, allow a start at 1, and record where each number came from | A writer needs no code for a takeover, and one that starts at 1 goes on working | Two states in the ledger, and a flag in backups. Chosen |

A standby that has not heard from a writer knows that it has not started again, so the numbers that it copied are exact. A restored backup of that standby,
or its own standby, cannot know that. There the flag makes them second-hand: the refusal states `copied_seq`, and only 1 is taken.

Number 1 can itself be a retry. It is refused while the writer has at most 64 writes, unless a fingerprint shows that it differs from the first.

For an unknown name, "none of your writes is here" is true only if every writer's number has come. The follower says so in its mark, which backups
and further standbys already carry. The log of 0.3.0 names no writer, so behind it the old answer stays. Polling its cursors would have brought back the
code that was just deleted for 0.2.0.

**Found by reading, before it ran.** A restore dates erasures by writers' numbers. With copied numbers in the list, a write that is renumbered from 1 would have
been judged by the wrong counting. A standby's backup now treats those numbers as another log's.

**Found by the tests.** The leader took any number up to the last for a retry, and proposed it without its changes. A start at 1 was answered `busy` for ever.

**Limit, at first.** A writer that starts again at 1 relies on the standby hearing that first, and keeping it. If its write 2 overtakes its write 1, or all origins go back to disks
from before its start, it is answered in the old counting. A writer that keeps its numbers has no such case.
This can acknowledge a write that is not saved: in `WriterTakeoverTest.aNewSecondWrite…` a counter ends at 16 for 18. The write must have the number and changes of a copied one,
so it is byte for byte a retry. One with other changes is refused.

| Rule | Why it was not taken |
|---|---|
| Refuse every retry of a copied write | A writer that keeps its numbers would get 409 for a write that is saved, in an ordinary takeover. And a hole stays: after one copied write, the new write 2 is taken as the next, and the new write 1 then passes for a retry |
| Refuse a start at 1 | Write 2 has been acknowledged by then |

I took a whole fix to need the request to say in which counting it is meant. That was wrong: the first rule has no hole if the refusal lasts, as below.

**Tests.** `OvertakeTest.andLearnsWhich…` was expected to fail, and passes unchanged. `WriterTakeoverTest` has the other cases.

**Closed later: the overtaking write.** On one cluster the same writer, number and changes are by contract one write. A standby also allows a start at 1, so there they can be two.
One counting for each name would only have renamed the loss: a program that follows 0.3.0's manual would still have its write 2 acknowledged. So a copied number is now never acknowledged.
It gets `writer_not_copied` with `copied_seq`, and 0.3.0 refused such a retry too. The refusal lasts after the writer has gone on, since a new write `copied_seq + 1` can overtake as well.
The cost: a writer whose unanswered write was copied must read `copied_seq`. Backups do not carry that boundary, so after a restore the refusal is `number_too_old`.
Origins that all go back to disks from before a start at 1 can still take a new write `copied_seq + 1` for the next, and so not tell of the lost ones before it.

**Closed later: a first write that is sent again, and a primary that returns.** Both doubled writes. [The record of that attempt](faults-found/in-and-out.md) has the options.
