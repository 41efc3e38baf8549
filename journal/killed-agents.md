# Two thousand kills of an agent

No run of 2,000 kills [had passed](shared-file.md#what-was-run). Two stalled on an overloaded machine, and a shorter one ended with a file 1.3 times that of an agent that was never killed.

## The stall

The stalled agent had taken over version 42, and was "fetching the chain of version 45". We had suspected the overload, pacing, and peers that die in mid-download. The better question was why it wanted a whole table.

A host served each version on a path of deltas, and no digest vouches for a retired one. The only other path was the rest of the wanted version's chain, and a version that was rolled back is on no chain.
So a host that had missed a rollback and one more version loaded the snapshot, and replayed all the log since, paced to a quarter of a core. That also takes memory for every row changed since the snapshot, and a shared file never shrinks.
We found this by reading, and a test of one such host shows the reload. We did not repeat the stall itself, which came at a load of 300.

| Option | Verdict |
|---|---|
| Lift the pacing for a successor | It has readers to protect, and the memory would stay |
| Load and replay an eighth of the shards at a time | Bounds the memory, but reads the log eight times |
| Move to a new, small file afterwards | Three tables at the peak |
| Have the test make each agent catch up every five kills | It would hide the case |
| **Take any path of deltas in one stage** | Chosen. The versions on the way are never served, so only the last needs a digest |

Two things stood in the way. A rollback's link is empty and has the old position of the chain's end, so a path's positions seemed to fall; such a link is now taken wherever the stage stands.
And origins kept the deltas of three retired versions. In the first four minutes of a trial, one agent missed six, which worked only because no sweep had trimmed them yet. We stopped that trial.
Origins now keep up to 32 while they are smaller than the snapshot, with the empty links.

## The growth

The file is as large as rows, stage and garbage ever were together. A successor inherits the kept version or a dead stage as garbage, 5 MB here, which views may hold for a second. It staged the next 5 MB at once.
Our first idea, to halve the garbage that a successor tolerates, would only have moved that limit. Now a stage waits for that second before it opens. We kept the halving too, and did not measure the two apart.
An agent that is never killed gains as well, as it drops the kept version just before it stages: 35.7 MB against 41.9.

## The run

`AgentNightsTest -Dkills=2000 -Dagents=6 -Drows=60000`, made [stricter](changed-tests/agents.md), passed in 25 minutes, on ten cores shared with other work at a load of 100 to 220.

| | |
|---|---|
| Kills while starting; taking over; catching up; switching; following | 397; 385; 391; 255; 572 |
| Versions, of which every other was a rollback | 56 |
| Views in Java; in C. None was wrong, failed, expired or understated its age | 28.5 million; 2.3 million |
| Snapshots that a successor loaded, by a look at the logs each second | None |
| Files, against 35.7 MB for the agent that was spared | 35.7 to 37.7 MB: 1.06 times at most |

Staleness was unknown in 23% of the views. Agents here are often left behind a version, and a successor does not know since when.

## The unit and the DaemonSet

With no systemd or container engine running, we gave each one's exact command, environment, user, groups, capabilities, umask and read-only mounts to `setpriv`, in private namespaces with a TLS origin.
Both became ready, were killed, took their tables over, and left cleanly on SIGTERM. Another user of the readers' group read from C and Java, and scanned, through a read-only mount. A user outside the group was refused.
The seccomp filters and the probes of a real kubelet were not tried.
