# A hung disk blocked a reload, and a close between two lives left the host silent

**Found by:** An independent test of the embedded subscriber, by reading.

**How it showed:** With one worker held, as by a disk call that never returns, a failed subscriber never reloaded. One that was
closed straight after a failure stayed in the fleet's count.

**Cause:** A new life waited for all workers of the old one, so that two never write one folder. And only a running life with a
parent could say that the host was leaving.

**Fix:** After 15 s the new life starts on a `WithheldDisk`, which fails every call until the old workers have ended. `Farewell`
joins the tree with no table or disk, only to leave it, at `close` and on SIGTERM.

**Test:** `SubscriberReloadTest`, with a held worker in the place of a hung disk. The SIGTERM path has no test.

**Cost:** Such a reload fetches the whole snapshot. A `close` between two lives takes up to 5 s if no source answers.
