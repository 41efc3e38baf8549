# `madeAt(t).withTtl(d)` counted from the save

- **Found by** an independent test of builds.
- **Cause:** `madeAt` turned only a ttl that was already there into a deadline, and only an increment remembered its time.
- **Fix:** A `Change` keeps `made`, so both orders give the same change. A second, different `madeAt` is refused, as the deadline would not follow it.
- **Test:** `MadeAtTest`, and the script `java-ttl-ignores-made-that-came-first`.
- **Cost:** None in the log or on the wire. The record has one more component.
