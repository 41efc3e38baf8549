# A relay kept a dropped table's second catalog

- **Found by** the long test of tables.
- **How it showed:** The file `whole-catalog`, and so the folder, stayed after the drop.
- **Cause:** A drop deletes only files whose names it knows, and that one was new. A half-written replacement of a snapshot's file was unknown too.
- **Fix:** Both are now deleted.
- **Test:** `TablesNightsTest`, for the catalog.
