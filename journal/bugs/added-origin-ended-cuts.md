# Adding an origin to a lone one ended its cuts early

- **Found by** a review of the code.
- **How it showed:** A cut for 125 s was gone after 8 s, as the origin had once been down for 130 s.
- **Cause:** The ledger's time leaves out a lone origin's downtime, and the first witness added all of it at once.
- **Fix:** Every leader carries that difference on, and compares the clocks with the sum.
- **Test:** `LeaderClockTest`.
