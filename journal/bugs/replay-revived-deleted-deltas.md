# An upgrade listed deltas that had been deleted

**Seen:** An origin of 0.3.0 took nine builds and was upgraded in place. A subscriber on version 2 then waited 5.6 s for a delta that no longer existed, until the origin found it missing.

**Cause:** Retired versions had begun to keep more deltas, by a constant in the code. The origin replayed its old journal under the new rule, and so kept what the old one had deleted.
Origins whose Raft snapshots stood at different places could have disagreed about the catalog.

**Fix:** The command records the number. One from an earlier release has none, and replays as it first ran.
