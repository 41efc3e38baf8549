# A host that ran out of heap made its subscriber apply changes twice

**Found by:** An independent test of clients, with a host whose requests run out of heap and fail.

**How it showed:** Views showed counters that were too high by one write's increments, until the digest noticed.

**Cause:** `Table.apply` changes rows one by one and moves the position last. An `Error` in between was only logged, and the next
step applied the same batch again. After an exception the replica did stop, but dropping its stage published the half-made step.

**Fix:** A table whose change failed part-way is torn: it publishes nothing and takes no more changes. And the library now does
what a server's supervisor does. The first `Throwable` on any of its loops or workers blows a `Fuse`, after which no task runs.
`Lives` starts a new subscription from the disk, and shows the old table's last whole state until the new one has passed it. The
two share the memory cap. `Allocator.close` also forgets each slab before giving it back, so a second run cannot free another
table's memory.

**Tried and dropped:** Neither of these was built. Reloading only the table: an allocation can fail in the stream, the log or the
bulk plane as well, and none of them is written to go on from there. Reloading whenever a soft reference shows that the heap ran
out: some collectors and flags clear those in a healthy host.

**Test:** `TableTest.aChangeThatFailsPartWay…` and `SubscriberFailureTest`, which throw at chosen points. Both fail with the
torn flag and the fuse taken out. The script that showed it now holds through 74 failed requests, with no host stuck.

**Cost:** Each such failure costs a reload from the disk, with stale reads meanwhile. With no room for two tables the subscriber is
not ready for part of it. One more thread for each subscriber, which wakes four times a second.
