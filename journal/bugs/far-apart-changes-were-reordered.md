# A stamp by offsets still reordered changes that lay far apart

**Found by** reading, while looking for other replays that are bounded in the wrong unit.

**How it showed.** [The first case](offsets-stamp-reordered-changes.md), on real processes, with 60,000 other changes between the two sources' writes: the deleted row was back, and `consent=no` had become `yes`.

**Cause.** The spilled log is read a segment at a time, and the first fix settled each segment alone. A segment ends after 50,000 changes or 2 MiB, and no test's log was that long.

**Fix.** `Shortfall` first surveys a partition's whole stretch, keeping for each row only where its tags were last overwritten. It then applies the segments.

**Test.** `SeamPropertyTest.aRowsChangesKeepTheirOrder…` logs megabytes between the changes. Two of its three seeds failed without the fix. The case on real processes holds.

**Cost.** Under a stamp by offsets the spilled log is read once more.
