# A reloading host hid its stale table from the fleet and from its listeners

**Found by:** An independent test of the embedded subscriber.

**How it showed:** Reads were 10 s old while the fleet's worst staleness was 94 ms, and the host was `loading` with no problem.
With reads 21 s old, the last word of `onHealth` was `live`.

**Cause:** The new life reported its own health, though reads went to the stopped one. And only a running replica told listeners
of a change of state.

**Fix:** Reports carry what `status()` says: the table that is served, the failure as a problem, and what the new life is loading.
The supervisor watches the same status, and tells listeners when its state or reason changes.

**Test:** `SubscriberReloadTest`. Both scripts now hold.

**Cost:** None known.
