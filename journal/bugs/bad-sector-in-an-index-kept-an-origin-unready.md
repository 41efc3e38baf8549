# A bad sector in an index kept an origin unready

- **Found by** an independent test of failing disks.
- **How it showed:** A restarted origin called its disk broken and mended once a second, though both peers had the delta.
- **Cause:** Every opening of the index threw, and was blamed on the whole disk.
- **Fix:** The index, the manifest and the mark of durability are read with `Disk.readUnlessBad`. One on a bad sector is replaced by a new file.
- **Test:** `DiskTest.aBadSectorInAnyFileIsMendedAfterARestart`.
