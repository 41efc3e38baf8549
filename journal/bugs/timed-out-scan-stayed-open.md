# A scan whose caller had timed out stayed open

**Found by** reading.

**How it showed.** Only in a unit test: if `scan()` timed out while the table's writer was opening the scan, nobody closed it, and it held replaced rows.

**Cause.** A future that has timed out drops a later result.

**Fix.** `Handover` closes a scan that it cannot hand over.

**Test.** `HandoverTest`, which fails without that.

**Cost.** None.
