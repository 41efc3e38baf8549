# The past keeps a replaced snapshot

The origins now keep one snapshot of each half day, for reading the past.

| Test | What changed | As strict? |
|---|---|---|
| `LostTableStoriesTest.aFullOriginFreesOldSnapshotsBeforeItHasCaughtUp` | Its setup waited for the first snapshot to be let go. It now first gives the command by which a leader shortens the past | Yes: the fault, the waits and the assertion are the same |

A second reader finds it as strict: the snapshot is still let go before the fault. That a full origin shortens the past by itself is not what this story shows.
