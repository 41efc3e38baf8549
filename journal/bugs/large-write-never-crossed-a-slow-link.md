# A large write never crossed a slow shared link

**Found by** an independent test of the stream.

**How it showed.** Sixteen subscribers shared 100 Mbit/s. After one write of 16 MB, at most three had it 100 s later, and a gigabyte had crossed. A far region behind 20 Mbit/s never caught up.

**Cause.** A batch could only be sent from its start, and limits counted from the start too. [An earlier fix](slow-link-taken-for-dead.md) made history's deadlines count from the last byte. After it the sixteen caught up in 73 s, with 857 MB for the 256 that they needed: a child still left its primary after 10 s, and asked two more parents for an answer that was arriving.

**Fix.** A large batch [comes in slices](large-writes-killed-relays.md), and a child keeps them through a cut, a jump or a change of parent. A primary is not left while a batch that began in time keeps coming. A second parent is asked after 2 s of silence, or after 10 s for one slice. If the slices fail the batch's chain, the last sender is asked last.

**Test.** `LargeWriteTest.aLinkThatNeverLastsForAWholeWriteStillBringsIt`, which fails without the fix. On real processes the sixteen had the write in 25 s, with 271 MB. The far region caught up in 22 s, with 49 MB for its three relays.

**Cost.** A child stays with a choked primary until the batch has come or has left that parent's window. A node keeps up to two unfinished batches, for five minutes.
