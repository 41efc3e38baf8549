# A disk from before the last 10,000 leaders was taken to be of this history

- **Found by** a review of the journal.
- **How it showed:** By reading: a copy of an abandoned history that was so old would have kept its `log/`.
- **Cause:** A log believed any entry from before its record of leaders.
- **Fix:** It believes none that has an epoch. Such a disk is set aside, and catches up as an empty one does.
- **Test:** `AncestryTest`.
- **Cost:** A sound disk of that age is copied afresh too.
