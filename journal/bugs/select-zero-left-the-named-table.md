# A Redis client that named its table read `default`

- **Found by** an independent test of what the product assumes of other systems.
- **How it showed:** Vert.x sends `SELECT 0` after its name. A name with a space before `table=` did the same.
- **Cause:** `SELECT 0` always meant `default`.
- **Fix:** It returns to the table in the client's name. A space separates, and the table is chosen before a bad limit can refuse the name.
- **Test:** `RedisTablesTest.selectZeroReturnsToTheTableInTheClientsName`.
