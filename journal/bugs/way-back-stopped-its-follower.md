# The way back from an upgrade stopped its own follower

**Found by** an independent test of upgrades and restores.

**How it showed.** The publish of the manual's step 4 ended `follow --reload`, which said that the table lacked the direct writes and to send them again. The table held them, so increments would have doubled.

**Cause.** The follower refused every table after a direct write, without looking at it.

**Fix.** It compares the digest of that table with that of its own at the same point of the copy, and takes an equal one. Otherwise it says only that they differ.

**Tried and dropped.** Having the manual restart the follower with `--drop-direct-writes`. That breaks the steps of 0.2.0's manual, and checks nothing.

**Test.** `ReloadTest.aTableThatHoldsTheStandbysOwnWritesIsTakenAsOnTheWayBack`. The finder's script broke before and holds now.

**Cost.** After a direct write, a reload downloads the table and exports its own before it goes on or stops.
