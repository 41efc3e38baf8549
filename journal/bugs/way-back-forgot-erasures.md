# The way back from an upgrade forgot erasures

**Found by** an independent test of the operator's tools.

**How it showed.** A moved writer erased a key on the new cluster. After the way back, the old cluster's next build brought the row again. A moved writer's change to a key that had been erased before was lost.

**Cause.** The way back is a publish of the new cluster's rows. That carries no erasures, and ignores the rows of keys that stand erased.

**Fix.** A new step, `follow --send-erasures-back`. It finds the listed keys in the new cluster's log and in both tables. Where the old cluster differs, one write erases the key there and puts the row back, with what the old log has changed since. If a change slips in before that write, it is made again, up to 200 times. Then the command asks for the connectors to be paused.

A kill between a write and its repeat lost the change that had slipped in, which was found by reading. Each write now moves a bookmark there, whose note has the position that was read and a hash of the changes. The next run finds that write in the log, and repeats it if need be.

**Tried and dropped**, on paper. Giving the old cluster the list: release 0.2.0 takes one only while it is empty.

**Test.** `ReloadTest.theWayBackKeepsErasures…`. The script failed before the fix. With the new step it holds, also with release 0.2.0 as the old cluster. `theWayBackPutsBack…` ends a run just after its write. `aCounterIsExact…` takes every step, with a source and the backup's publish. No test reaches the 200th repeat.

**Cost.** Both tables are exported once more. A key that is in neither table and no longer in the log cannot be named: the command counts it and exits with 1. After a kill, the old cluster lacks a change that slipped in until the command is run again. If its log no longer reaches that far, the command says so and exits with 1.
