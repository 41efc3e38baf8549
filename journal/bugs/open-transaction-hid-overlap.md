# An open transaction hid the overlap at a first start

- **Found by** an independent test of clients and connectors.
- **How it showed:** Records that `write` had also loaded lay behind an open transaction. The connector did not ask, and doubled them.
- **Cause:** The search of the table read only committed records.
- **Fix:** It also reads what lies behind the first open transaction.
- **Test:** `KafkaFirstStartTest.aFirstStartSearchesBehindAnOpenTransaction`.
- **Cost:** A record there that is later aborted can cost a question.
