# Several tables on a host

**The problem.** A bidder reads users, ids, campaigns and spending. In one table, a nightly build of segments removed the campaigns and reset the money
spent. Each table now has its own log id, so to a host it looks like a whole cluster. What was left to decide is what a host's tables share.

## Failures

One subscription and one supervisor for each table, on one transport and one supervising thread. A throw on any shared thread stops every table, and each
serves its last state while it reloads from the disk. The usual cause is the host's heap running out, which no table escapes.
A transport for each table would isolate bugs too, but costs two loops, a port and its own connections to every parent and peer.

That left a table which throws at every start keeping all the others stale. Each table's tasks already ran in a scope that can end them, for drops. So an exception now ends that scope alone,
and only an `Error`, or a throw outside any table, ends the transport. The default table has no scope of its own on a host with one table, and pays nothing there.

## Memory

| Rule | Why not, or why |
|---|---|
| Equal parts of the cap | One table is usually a thousand times the size of the rest |
| One pool | A table that fills it stops all the others at their next change |
| A table may grow until only the others' reserves are free | My first guess, and wrong on paper: once A has stopped at B's reserve, B sees A's reserve as taken, and stops too |
| Switches' dynamic thresholds: a table may take a multiple of what is free | The largest table stops first, even when a small one floods |
| **Claims.** A table claims its size and some room, and a claim is never taken away | Chosen. What is unclaimed goes to whoever comes first |

A claim is updated on the path that already checks the cap, and takes a lock only when it moves by a sixteenth of the least room. Rebalancing from the supervisor's
thread was simpler, but at a cold start every table would have seen the whole pool for a quarter of a second.
The room does not cover a large table's next build, which is why a table can also have a cap of its own.

## Drops

A host first learns of a drop when its look-up says "no such table". Origins on empty or old disks say the same, and then hosts have the last copies.
So the origins record the log ids of dropped tables, and a host deletes only on that record. A dropped table does not count against readiness:
otherwise one command would take every bid server out of its load balancer. The next deploy would have done the same, as a new process has no log id to ask about.
A note on the host's disk would not help a new machine, so the origins also record the names. A name decides only readiness, and never a deletion.

## Redis

`SELECT 1` could mean the first `--table`. Reordering the flags would then give a client another table's rows in silence, so only names are taken.
Stock pools cannot send a name with `SELECT`, but they do send the client's name on each connection. Some ignore an error to that, so a wrong table in a name is
accepted, and its reads fail.

## Grants

A limited role is a URI of its own for each table, and not the old role with a list beside it. Anything that does not know the list would take the second for an unlimited role.
