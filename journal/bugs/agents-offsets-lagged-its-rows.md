# An agent's offsets lagged its rows

- **Found by** an independent test of backups, and another of attached readers.
- **How it showed:** An agent that restarted around a disaster refused every backup, or gave one with another history's offsets, whose restore doubled and lost records.
- **Cause:** The shared file's cursors were up to 10 s old. The next agent carried them on from any log on offer, and compared no hash chain.
- **Fix:** Each step first writes its effect on the cursors into a margin of the note. Catching up from the log must end on the table's hash chain, and keeps the former log and checkpoint until it has.
- **Test:** `TakeoverStoriesTest.itsCursorsAreThoseOfItsRowsThoughTheOriginsWentBack`.
- **Cost:** About 60 bytes for each batch, in 8 KiB or so of the shared file. Writing the whole note at each step was rejected, as it grows with the number of writers.
