# `follow --reload` exited with "a connector here is ahead" when none was

**Found by** an independent test of recent fixes.

**How it showed.** While the follower was down, a source was rewound and a build was published. The source was touched every 10 ms, and three starts of four exited.

**Cause.** A reload copies up to the table's position. A source that had been touched past that position was not level, so its rewind was not copied, and its higher offset passed for a connector's work.

**Fix.** A source does not count as ahead if its generation is lower than the primary's and no connector at the standby has marked it. The rewind is copied beside the publish.

**Tried and dropped**, on paper. Copying until level before each reload leaves a race, and never copies the rewind of a source that was then retired.

**Test.** `RewindBacklogTest.aReloadDoesNotTakeARewindThatIsNotCopiedForAConnectorHere` fails without the fix. `aReloadStillStopsWhereAConnectorHereIsAhead` keeps the guard.

**Cost.** One more look at each cluster for each reload.
