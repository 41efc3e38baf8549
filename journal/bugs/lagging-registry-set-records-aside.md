# A lagging registry got good records set aside

- **Found by** an independent test of what the connector assumes.
- **How it showed:** One of two nodes heard of a schema 2 s late. A record was set aside, and its replay undid a later one.
- **Cause:** The first "no such schema" was final.
- **Fix:** Every node is asked, and the record waits for 10 s. One wait serves a partition's whole backlog.
- **Test:** `SchemaRegistryTest` and `SchemaWaitTest`.
- **Cost:** An id that never comes holds its partition for 10 s, once. If every node that answers lags for longer, the record is still set aside.
