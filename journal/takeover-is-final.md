# A table that was used after its takeover takes no more copies

## The problem

`follow` runs as a service. If it restarted after a failover and found the old primary alive, it made the cluster a standby again, and copied
that primary's last writes over newer ones. A script showed it on real processes, with one key and no fault but the restart.

A standby that had saved a source's records under 0.4.0 also looked unused, as that release's snapshots do not say so. A drop on the primary then dropped it.

## Options

| Option | Why not |
|---|---|
| Never resume after a takeover | A `retire` by mistake, or a drill that only reads, would cost a copy of the whole table |
| Resume with a flag | A service's flags are set once, before the failover |
| Refuse in the ledger | It would wait for a feature, which a standby enables only after its primary. Upgrades are when failovers are most likely |
| **The leader declines** | Chosen. A declined write is an entry that every release knows |

A check at the leader alone has a race: a write of the table's own may be proposed and not yet applied. So while a table has taken over,
a copy and another write are never under way together. Whichever is applied first then decides. A write shuts out copies for good, and a copy makes writes wait for the follower.
That showed a second hole. A follower with `--until-end` declares no feed, so writes did not wait for it after it had resumed. They now wait whenever its source is not retired.

A followed table is refused at the start of its publish by the same rule, as a primary can change its version with no change to copy.

For the snapshots of 0.4.0, a new field that says "known to be unused" would have made every upgraded standby count as used.
Those snapshots already note direct writes, and which offsets a feed has read on the standby, so that is asked instead.

## What remains

A followed table whose upload began before the takeover could still commit. That was [mended in 0.5.1](bugs/old-primarys-table-landed-after-a-takeover.md).
