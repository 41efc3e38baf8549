# A virtual machine that was paused with its clock understated staleness (partly open)

**Found by** the manual's own caveats.

**How it showed.** In the simulator, a host's monotonic clock stood still for a pause of 20 s, and its reads left that time out. Cut off, it would never have learned of it.

**Cause.** Staleness was measured on that clock alone.

**Fix.** A step forward of the wall clock, of a second or more, is taken for a pause, and is added to the staleness of every state from before it (`Pauses`).

**Still open.** If both clocks stood still, the machine is bit for bit one that was never paused, until a clock is set or a message comes. No rule can tell them apart,
except to ask another machine at each read, which a host that is cut off cannot. The log's own staleness in the fleet's status has no such correction, as the origins bound it themselves.

**Test.** `BlindSpotStoriesTest.stalenessCoversAPauseThatStoppedTheClock` has lost its mark, and now asks as `View.staleness` does. `.soItDoesWhileTheHostStaysCutOff` and `.aWallClockThatIsSetForward…` pass.
`.stalenessCoversAPauseThatStoppedBothClocks` is expected to fail. No real machine was paused.

**Cost.** Asking for staleness reads two more clocks. When a wall clock is set forward, reads overstate staleness until the next tick or two, and a host that is cut off until it is back.
