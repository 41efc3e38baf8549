# Indexes grew past the memory cap

**Found by** a reading of the store.

**How it showed.** Writes of 40,000 tiny rows each took a table past its cap, at three of four caps from 20 to 29 MiB.

**Cause.** A step asked for the room of its images. Its indexes grew, or were copied for a scan, only as those were linked, when the step could no longer be refused.

**Fix.** Those indexes are written with the images, and freed with them if anything does not fit. They keep their tombstones, so the order of linking no longer matters.
A delta also asks for the room of each index that it copies.

**Test.** `MemoryTest.indexesThatGrowKeepToTheCap` failed, and passes. None shows the delta's part.

**Cost.** A write that only just fitted is now refused.
