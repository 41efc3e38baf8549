# An origin kept a dropped table's rows

- **Found by** an independent test of the origins, and the audit of tables.
- **How it showed:** The rows stayed in a journal that had been set aside, and in deleted files that were still open. An origin could also warn that the log could not be written.
- **Cause:** Only an erasure deleted such a journal. Nothing owned a table's open files, and its folder was deleted while its tasks still ran.
- **Fix:** A drop deletes those journals too. The table's scope closes its files as it ends, and only then is the folder deleted.
- **Test:** `TablesTest.aDropLeavesNoOpenFileAndNoJournalThatWasSetAside`, and `TrustNightsTest`.
