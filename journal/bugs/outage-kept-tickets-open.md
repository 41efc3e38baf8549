# An outage kept tickets open

- **Found by** an independent test of the origins under faults.
- **How it showed:** A lone origin was down for a minute. An order to drop a table then acted under a ticket of 15 s from before. With several origins and the time in doubt, so did an order on a named table, in about half of the outages.
- **Cause:** Tickets lapse by the ledger's time, which leaves out a lone origin's downtime, and only several origins ended old tickets. Those went by the default table's time, and so missed a named table's ticket that was a few milliseconds newer.
- **Fix:** Each table notes by name which tickets were open when the process first led it (`InheritedTickets`). It ends each once the time that the ledger may lack would have run it out, and all at once while that is unknown. An order about tables waits for those ends.
  Counting the first minute of a lone origin's downtime in the ledger would have needed no code for tickets. But it would shorten cuts and short retentions at each restart, and cannot work while the outage's length is unknown.
- **Test:** `DoubtfulTimeStoriesTest.aLoneOriginsOutage…`, and the scripts `lone-origins-outage-keeps-tickets-open` and `order-from-before-an-outage-acts-in-doubtful-time`.
- **Cost:** None in the formats: the ends are ordinary commands.
