# With the origins down, a new relay carried no named table

- **Found by** an independent test of relays.
- **How it showed:** It took `default` alone, and `/readyz` gave 200.
- **Cause:** Only origins were asked for the list of tables, and a catalog was enough to be ready.
- **Fix:** When no origin answers, it asks each `--relay` for its tables. Such a list only adds tables. A relay that reaches no origin is ready only with a whole chain and its log.
- **Test:** `RelayWithoutOriginsTest`, `RelayOutageTest`.
- **Cost:** Relays of 0.4.0 give no list.
