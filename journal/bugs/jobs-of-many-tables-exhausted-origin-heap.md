# One job for each table ran an origin out of heap

- **Found by** an independent stress test.
- **How it showed:** 24 readers of `/v1/log`, one for each table, killed an origin.
- **Cause:** Each job could take a quarter of the heap, and the limit of four exports was for each table.
- **Fix:** Running jobs divide that quarter. An origin serves one export for each 128 MiB of heap, and at least eight. Others get 429.
- **Test:** `WorkersTest.theJobsOfSeveralTablesShareOneAllowance`.
