# A fresh snapshot was cut whatever room the disks had

**Found by** reading the code.

**How it showed.** In the simulator, a leader cut a snapshot of 6 MB while the other two origins had 3 MB free.

**Cause.** Only a publish asked how much room the origins had.

**Fix.** A cut is given up, and its chunks deleted, once it passes what a majority has above half its reserve, or what the leader's own disk has. The origin logs that, and tries again after a rest.

**Tried and dropped.** Nothing.

**Test.** `DiskRoomStoriesTest`.

**Cost.** Until there is room, the old snapshot and the log since stay, with any erased rows in them.
