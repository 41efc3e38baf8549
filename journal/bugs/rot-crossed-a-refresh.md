# Rotted memory crossed a refresh

**Found by.** The manual's own caveats.

**How it showed.** A byte rotted in a row, and a delta was staged over it. The new version passed its digest, and served the wrong tag until the scrub came by.

**Cause.** A delta keeps the served rows, and a digest follows changes, not memory.

**Fix.** A host that is serving re-hashes a delta's whole stage once before it switches (`Sweep`). On rot it repairs the table and stages the delta again.

A host whose version is being undone skips the sweep, since it would go on serving a build that is known to be wrong meanwhile.
Reads now [check their rows](rotted-rows-were-served.md) too.

**Test.** `BlindSpotStoriesTest.aNewVersionInheritsNoRot` failed, and passes.
`SubscriberStoriesTest` had a story that required the rot to be repaired after the switch. It now requires that before it.

**Cost.** Each refresh by delta hashes the table once, within the staging budget. A sidecar with 400 MB of rows as text switched about 0.45 s later, in two refreshes each way.
