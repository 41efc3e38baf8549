# The audit's model now has the job's time

`python3 -m audit watched --placed --seed 62` failed `whole_states` in eight reads of one row. A `--changed-only` build had emptied it. Its counter, which was to expire at second 826, got an increment at 823, after the cut.
The version was built at 826. The model took the counter for dropped as expired, so that it stayed expired. Every node showed it as reset, with a new window from that increment.

[The manual](../../docs/reference/expiry.md#tags-that-a-job-leaves-out) goes by the job's time. This build held a tag that expired at 822, so its time was 821, and the counter was removed on purpose. The nodes were right.
The model knew only the last row of that table, the time of the publish. It passed as long as no such counter expired during a build.

It now has the two rows before that too, for which a build's record gives its earliest deadline. Where they apply it allows only the reset, and before it often allowed both outcomes. Elsewhere it is unchanged.
The failed record passes, with the earliest deadlines taken from its edits.

A second reader finds that both new cases follow the manual, and that each allows one outcome only.

**That went too far for a stamp by offsets,** as the next run showed (`tables --placed --seed 651`). There [a reset counts only the increments in the log's open window](../../docs/internals/details/expiry.md#tags-that-a-job-leaves-out), and this window had closed before the publish.
So such builds are judged as they were before the change. Both records pass.
A second reader agrees: for such builds the model is as it was.
