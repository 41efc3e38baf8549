# A hung disk hung an origin's HTTP port

- **Found by** an independent test of the origins.
- **How it showed:** With 20 tables on four cores, even `/healthz` gave no answer.
- **Cause:** Each table searches its log by time every second, on a virtual thread, and file calls pinned every carrier.
- **Fix:** That search runs on the workers.
- **Test:** The script `origins/hung-disk-with-several-tables-hangs-http-port`.
