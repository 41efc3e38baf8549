# A subscriber that was stuck at its cap outgrew its folder's allowance

**Found by** a reading of the checkpoints.

**How it showed.** In the simulator, it held 9.3 MB of log where 4.6 MB were allowed.

**Cause.** Only a checkpoint lets log go, and a table that stands still writes none. The stream stored whatever came, up to 4 GiB.

**Fix.** While it is stuck and has a parent, log past the table's position leaves the disk, newest first, down to the allowance. It is fetched again when there is room.

**Test.** `AdmissionStoriesTest.aHostThatIsStuckAtItsCapKeeps…` failed, and passes. It also catches up afterwards.

**Cost.** Such a folder is no copy of the changes that its table never applied. Nothing is let go while a snapshot is being staged.
