# `publish` carried a build that killed one origin to the next

- **Found by** an independent test of publishing.
- **How it showed:** Wide rows ran two of three origins out of heap in turn.
- **Cause:** The command went on to the next origin as soon as one refused connections.
- **First fix:** It waits 15 s for that origin's restart, tries it again, and gives up if it stops again. One that stayed down looked like a killed one, which a publish must outlive, so a second origin still got the build.
- **Fix:** An origin that runs out of heap or crashes now hangs for 5 s before it exits, and says so in its first event. A kill closes the connection at once, and a lost machine never does. So the command knows, and gives up. It also does for an origin that makes no such promise.
- **Not taken:** Last words over the network, as the JVM runs no Java code after that error. A report of the heap's use, as one large allocation outruns it. Surviving the error, as it can strike Raft's threads. A process for each build, which would have to be sent the live table.
- **Test:** `DeadlyBuildTest`, and `BadNightsTest.aPublishOutlives` for the other side.
- **On real processes:** Wide rows ran one of three origins with 64 MB of heap out of it. The command gave up, and the other two lived.
- **Left open:** A build that is made, but that no origin has the heap to load, reaches them all by replication. With 100 MB each, all three died. With 384 MB a larger one was published.
- **Also left open:** The kernel's kill for lack of memory looks like any other. The heap is at most a quarter of the machine, so a build's own work should not cause one.
- **Cost:** A publish whose origin stays down takes 15 s longer, and an origin that is out of heap restarts 5 s later. The others treat it as frozen meanwhile.
