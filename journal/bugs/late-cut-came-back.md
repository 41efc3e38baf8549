# A late copy of `cut` took a cut that had been released

- **Found by** a test that delivers a late copy of every kind of request.
- **How it showed:** The cut was listed again, and would have held the log and erased rows for two days.
- **Cause:** `cut` took no ticket.
- **Fix:** It takes one, which is part of the entry.
- **Test:** `EveryLateRequestNightsTest`.
- **Cost:** Two more requests for each `cut`.
