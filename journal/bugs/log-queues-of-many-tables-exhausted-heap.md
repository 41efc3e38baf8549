# Many tables' queues for a hung disk exhausted the heap

- **Found by** an independent test of the stream.
- **How it showed:** A sidecar with 12 busy tables exited while its disk hung. An origin with a full disk had the same fault.
- **Cause:** Each table could queue 16 MiB of log, or 256 MiB on an origin.
- **Fix:** A log may queue its table's share of an eighth of the heap, and more only while all logs together hold under an eighth (`Backlog`).
- **Test:** `BacklogTest`.
- **Cost:** With several busy tables, a stalled disk leaves a gap in the log sooner.
