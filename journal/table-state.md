# One state for a table on a host

## The problem

Whether a host's table could be read, and by whom, followed from eleven fields in three classes: `running` and `broken` in `Replica`; `serving` and `tookOver` in `Admission`; and `damaged`, `lacking`,
`distrusted`, `mismatch`, `located` and `emptied` in `Integrity`, beside the store's own `loaded`. Nothing said which combinations could occur. Six places changed the shards that refuse reads, and each had to remember to tell the store.
Draining under permits and loading images both add states, so the machine had to be written down first.

## Options

| Option | Why not, or why |
|---|---|
| A flat enum: loading, serving, emptied, damaged, dropped | The first guess. It cannot hold what really occurs. A table can be damaged before or after the host is let in, emptied while it lacks groups, and searching for a wrong digest while it is emptied (a repair from a retired version's checkpoint can fall short). Flattening would have changed behaviour |
| A sealed type that is worked out from the flags when asked | Changes nothing, and guards nothing: the flags would still be the state |
| **A sealed type whose states carry two values, `Readers` and `Damage`, with one method for each event** | Chosen. Eight states. The ten fields are gone, and the store is told what to refuse in one place |
| The same, with a fork and a full cap as states | Left out. Both are judged anew from each catalog and batch, and change no read. As states they would have doubled the list |

`Staging` lost `begun` and `released` to the `Reach` that the planner already had. The four flags of `Checkpoints` went with [images](starting-a-host.md): what is on the disk is a `Checkpoint`, and what calls for the next is a `Need` of its schedule. `ReplicaParts` stays: without it, `Staging` and `Checkpoints` would each take about ten more arguments.

## That nothing changed

The simulator counts its events, and one more wake-up or timer changes the count. Seeds 0 to 55 ran through every mix, with and without agents, slices and chains, before and after the change. All 56 counts were equal, and no transition was refused.

Writing the list showed two transitions that nobody had described. A first snapshot that does not fit takes a table with no rows straight to `Emptied`. And a host can be let in while its table is `Damaged`, as reads of its sound shards are right.
