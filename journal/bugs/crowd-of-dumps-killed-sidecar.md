# A crowd of dumps killed a sidecar

- **Found by** an independent stress test.
- **How it showed:** 2,000 calls of `/v1/dump` at once ran a sidecar out of heap.
- **Cause:** Each opened its scan before it asked for the port's memory.
- **Fix:** A dump takes its memory first, or gets 429.
- **Test:** `HttpServerTest.aStreamThatIsCostlyToBeginIsRefusedBeforeThat`.
