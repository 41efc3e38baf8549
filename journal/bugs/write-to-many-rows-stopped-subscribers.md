# One write to many rows stopped subscribers that had room

**Found by** an independent test of subscribers.

**How it showed.** A sidecar held 13 MB under a cap of 80 MB. One write incremented a counter in each of 80,000 rows, and it applied nothing more, even from an empty folder.

**Cause.** Each touched row was priced at 9/8 of its size as text. Memory holds it packed, and a large row shares its untouched pages.

**Fix.** There is no price any more. A step writes its images where no index leads to them, and asks for the room of each block, counting a free cell as free.
If all fit it links them, and otherwise it frees them (`Drafting`). Stages do the same.

**Tried and dropped.** On paper: a tighter estimate, and a dry run. One new name or number can widen every field of a packed row, and the dictionary learns between two runs, so neither is a bound.

**Test.** `MemoryTest.aWriteThatTouchesEveryRow…` fails without the fix. Two more tests there hold a refused write to leaving nothing, and the order of linking. The script, with wide rows too, and its control hold.

**Cost.** A write that does not fit is packed up to the cap at each try. Old and new images must still fit together, as a write is shown at once.
