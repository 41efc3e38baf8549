# The check of a write ignored its own deadlines

- **Found by** an independent checker of histories.
- **How it showed:** An increment was refused for text that had expired, and another saturated.
- **Cause:** The write's own changes, and recent ones, were tried at time 0.
- **Fix:** They are tried at the time of the table's view.
- **Test:** `VettingTest`.
