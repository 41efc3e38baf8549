# A removed origin did not exit again while the others were down

- **Found by** an independent test of the origins.
- **How it showed:** It was still waiting for them after 60 s.
- **Cause:** Only a peer could tell it of its removal.
- **Fix:** It notes that in the file `removed` in its folder.
- **Test:** The script `leads/removed-origin-forgets-its-removal`.
