# A long line with a backlog behind it stopped `write --follow` at every start

**Found by** an independent test of the clients.

**How it showed.** After a line of over 4 MiB and 150,000 short ones, it exited with "a write may hold at most 100000 changes".

**Cause.** It doubled its read until the line fitted, and sent all that it had read as one write.

**Fix.** A line that needed a larger read goes alone.

**Test.** `TailTest.aLongLineIsSavedApart…`.

**Cost.** One more write for each such line.
