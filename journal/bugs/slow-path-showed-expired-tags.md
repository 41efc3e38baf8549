# A host on a slow path showed tags after their deadline

- **Found by** an independent test of expiry, and an audit after a blackout.
- **How it showed:** With 2 s of delay, or ticks that took seconds to commit, tags were shown that much too long.
- **Cause:** A host went by a lower bound on the log's time.
- **Fix:** A tick also carries the upper bound. The wall clock, less 500 ms, counts while it lies between the two.
- **Test:** `LogTimeTest`.
- **Cost:** A field in each tick, which earlier releases pass on unchanged. A clock that is over 500 ms ahead, and within the doubt of a slow path, hides tags early by the excess.
- **What cannot be mended:** A right clock behind 2 s of delay downstream sees the same stamps as a clock 2 s ahead behind 2 s of delay upstream. One must hide a tag that the other must show. Refusing both would refuse every read on a slow path.
