# The first version of a table without builds found no room on an empty disk

- **Found by** a developer, in an origin's log.
- **How it showed:** Every `table create --no-builds` warned that the disk had too little room, and took a second try.
- **Cause:** Free room was measured at the folder for scratch files, which gives 0 until a spill has created it.
- **Fix:** It is measured at the folder above until then.
- **Test:** `FirstVersionTest` looks for the warning.
