# The snapshot that a story of a placed table asks for

`PlacedStoriesTest.aRelayKeepsTheChunks…` failed once other changes had shifted the simulator's schedule. Its helper notes the head, asks any origin for a snapshot, and waits for one that has reached that head. The snapshot came, at a position before it.

An origin cuts at its own head, and the one that was asked had not applied the last commit. Nothing promises more of a snapshot, as hosts replay the log from wherever it stands.

The helper now waits, for at most a second, until the origins have that head. What it then demands is unchanged.
