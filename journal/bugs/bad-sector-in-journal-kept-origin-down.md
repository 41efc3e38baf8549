# A bad sector in the journal kept an origin down

- **Found by** `DamagedFilesTest`, which gives every kind of stored file a read error, a flipped byte, a cut and a deletion, on each role.
- **How it showed:** An origin waited for ever for "its disk, which fails", though both peers were sound.
- **Cause:** A read error in the ballot, the Raft snapshot or a segment was blamed on the whole disk.
- **Fix:** The journal and `Disk.load` read with `Disk.readUnlessBad`. A bad sector is damage, so the journal is set aside and copied from the peers. It is never taken for a torn tail, as it may hide a synced write. A lone origin exits and names the file.
- **Test:** `DamagedFilesTest`.
