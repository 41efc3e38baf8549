# One way to empty a table

Three places dropped a table's rows, and two of them gave no notice. Now only `Drain` does. Its flag `wanted` became a purpose: none, a refresh, or an erasure. An erasure's purpose names the position at which the table is stuck, so it outlasts the tries at a snapshot, which come every 10 s and would each end its notice.

The flag `due` of `FallbackCheckpoint` became the place from which the table is to come back: the disk, then the network, then none.

## The log before the drop

The aim was to drop no rows until the disk has the next table and its log. Held to strictly, that keeps a host from a rollback whose log its disk cannot hold: a day at 2,000 changes/s is about 17 GB, and a subscriber keeps 4 GiB. So the log is fetched first only up to half the table's memory, and while the disk takes it. Otherwise the stage fetches it, and a host that is cut off meanwhile goes back to its checkpoint.

## An undone version

A host downloads no version that was halted or rolled back. It still reloads one from its own checkpoint, as before: a host that had never been drained would be serving that too.
