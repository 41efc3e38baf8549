# A drained table said that it had no rows

**Found by** an independent test of hosts.

**How it showed.** A reopened or attached view gave `rows() == 0` for the whole drain, under the old version and position.

**Cause.** Dropping the rows publishes an empty state, whose shards refuse lookups. Nothing refused the count.

**Fix.** A `View` does not open on a state that has no rows and refuses lookups. It throws `NotReadyException`.

**Test.** `SharedRoomTest.droppedRowsDoNotPassForAnEmptyTable`, and `drained-table-reads-as-empty.py`.

**Cost.** One comparison each time that a view opens.
