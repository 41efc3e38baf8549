# A host gave up a lost version that it could not rebuild

- **Found by** a developer, by reading.
- **How it showed:** After the origins went back to old disks, a restarted host that lacked some log or a chunk of its last version followed them without `adopt`. It then deleted that version's chunks, which may have been the last copy.
- **Cause:** `Salvage` only stopped trying, and the note of what was served then forgot the steps.
- **Fix:** The host awaits adoption like any other that served the version. Its note, and so its chunks, stay until then.
- **Test:** `LogGapStoriesTest`. Two of its stories required the old behaviour, and now require the wait, through a restart.
- **Cost:** Such a host serves the version before, with unknown staleness, until `adopt`.
