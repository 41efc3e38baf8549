# `write --follow` saved a finished file again after its folder was copied

**Found by** an independent test of the clients and connectors.

**How it showed.** The folder was moved with `cp -r` while the follower was stopped. 1,005 lines were counted 2,005 times.

**Cause.** The finished file had a new inode and time, and passed for a copy of the empty current one. That was asked about only if the current file had kept its inode.

**Fix.** It is also asked if nothing shows that the file is the newer: no later finished file, not its time, and no saved lines that differ.

**Test.** `TailTest.aFinishedFileInACopiedFolder…`.

**Cost.** Such a copied folder stops the follower until the file is moved away.
