# A reload took views back, to an earlier version or to a restored log

**Found by:** An independent test of the embedded subscriber.

**How it showed:** A host lost its folder and then ran out of heap. One that served a halted version 2 went to version 1. Between
`restore` and `adopt`, a saved counter went from 1,280 to 0, `live` and 32 ms old.

**Cause:** `Lives` showed any new life that was fresh, whatever its version or log. Only the disk remembered what had been served.

**Fix:** The failed life leaves a `Predecessor` in memory: log, version, position and chain. `Succession` shows the next one only
once it has passed that state in the same history, or once `adopt` has reached the host. Origins on old copies have the same log id,
so it compares their tick, or their batch after that position, with the chain. A life with no table loads no snapshot that could
not be shown, since that could cost the old table its memory.

**Test:** `SubscriberReloadTest`: an earlier version, another log, and an old copy that is behind or ahead. Both scripts now hold.

**Cost:** A host on a halted version that has lost its folder stays `behind`, and says why, until a later version reaches it. An old
copy that has dropped the log at the host's position is not recognised, as for any subscriber that was away past the retention.
