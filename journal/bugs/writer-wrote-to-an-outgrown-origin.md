# A `Writer` wrote to an origin that led alone on its first disk

- **Found by** a second reading of the faults that were said to have no fix.
- **How it showed:** By reading: a running `Writer` took any origin of its log that claimed to lead.
- **Cause:** It knew of later members, but did not hold that against an origin which named none.
- **Fix:** An only voter says so on its write lines. A `Writer` that has heard of later members passes it by, until `adopt` shows that an operator means it.
- **Test:** `OpenLinesTest`.
- **Cost:** After a deliberate return to such a disk, running writers wait for `adopt`, as subscribers do.
- **Not done:** A new client or a plain HTTP caller knows no members, and [no fix is possible](../no-fix-is-possible.md) for it. Subscribers do not tell such an origin of later members.
